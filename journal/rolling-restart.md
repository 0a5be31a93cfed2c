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

## Pausing replacement

A batch that takes longer than `replacement-delay` lost its nodes to spares, and its controller replica to another node, which also ended the command.
Before each batch, the command now sets `replacement-paused-until` to the controller's time plus twice `--wait-timeout`. On success, it restores the earlier value.

| Option | Why not |
|---|---|
| Setting `replacement-delay=never`, and restoring it | A killed command would turn replacement off for good |
| A lease in the leader's memory | The command restarts that leader |
| A duration that the leader counts | Each later leader would count it again |

| Meets | Result | Test |
|---|---|---|
| A controller failover, or the command's death | The setting is replicated, and expires. The delay then starts again | `AutomaticReplacementScenarioTest#pauseOutlasts...` |
| A node that does not return | `replacement_blocked` names the setting | The same, and `RollingRestartTest#missingSupervisor...` |
| An operator's own value | A later one is kept, and an earlier one is restored | `RollingRestartTest#supervisedNodes...`, for the earlier one |
| A controller below format version 4 | No pause; it replaces nothing | None |
| A new leader with a wrong clock | The pause is shorter or longer by that error | None |

## Limits

- Two commands at once, or a failure during a batch, can take a group's majority until the supervisor has started the stopped node.
- A repeated command restarts all nodes again. A node of 0.3.0 lacks `STOP_NODE`.
