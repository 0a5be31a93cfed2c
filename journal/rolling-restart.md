# Restarting a cluster

## Problem

The documented restart was a shell loop over the nodes. With RocketMQ clients, each of 72 nodes drains for 35 s, which adds up to 42 minutes.

**Invariant.** The command stops a node only while every other member of its groups has caught up, and never two members of one group.

## Decision

The command line runs the batches, and keeps no state. Each batch is the largest set of one zone's nodes that the invariant allows, after a first batch of one node.

| Option | Why not |
|---|---|
| A controller operation | The controller cannot start a process, and would continue without an operator who has seen a bad release. An interrupted command leaves nothing to finish or roll back |
| A node that starts its own successor | It would escape its supervisor, and keep the old package |
| Waiting for full health | A topic above its quota, or a full disk, would prevent the restart that raises a budget |
| Detecting the restart by the pid | It repeats in a container. The end of a connection shows the stop |

## Limits

- Two commands at once, or a failure during a batch, can take a group's majority until the supervisor has started the stopped node.
- A repeated command restarts all nodes again. A node of 0.3.0 lacks `STOP_NODE`.
