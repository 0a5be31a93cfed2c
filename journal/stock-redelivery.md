# Redelivery to stock consumers

## Problem

A redelivered dead letter reached Remoting and gRPC consumers through the retry topic, beside the later messages of its key. [Addressed copies](key-leases.md#copies-for-one-consumer-group)
served only native members. The Remoting connector reads as a reader without a group, so it took a pending copy for a gap, and the gRPC connector could not load a copy's body.

**Invariant.** A redelivered dead letter passes through its original's queue with the original's id, reaches only its group, and is not passed before that group has it.

## What a consumer's own copy says about its original

`ConsumeMessageOrderlyService.sendMessageBack` always sends a new message, and `DefaultMQPushConsumerImpl` and `DefaultMQPullConsumerImpl` do so after a failed send-back
(apache/rocketmq 0f3e45a16f). That message has the delivery's body, flag and properties. `ORIGIN_MESSAGE_ID` is `getMsgId()`, which is the producer's unique key, not the offset id.

| Option | Topic's id | Queue | Native id | Result |
|---|---|---|---|---|
| Ask the controller | No: it may have the next topic's | No | No | Caused [outside-deleted-topic-retries-reach-new-topic](bugs/outside-deleted-topic-retries-reach-new-topic.md) |
| Compare the client's `MAX_OFFSET` with the offset base | Not for a retry's retry | No | No | Not built |
| Search for the unique key | Only while retained | The same | The same | A scan for each dead letter. Not built |
| **The property `POMELO_ORIGIN` in each pulled message** | Yes | Yes | Yes | Chosen. It costs about 50 bytes and the topic's name, and is one more difference from RocketMQ in `fields.txt` |

The queue matters for messages without a key, whose order a selector has chosen. Their dead letters have it in `pomelo.origin.queue`.

## Delivery

The connector's fetches and streams ask for every group's copies, so one cache still serves all groups, and `AddressedCopies` selects for each pull.
A reader's `epoch` was unused and carries that request, which a node of 0.3 ignores.

| With | Behavior | Test |
|---|---|---|
| Another group, a search by key | Does not see the copy | `RedeliveryTest`, `AddressedCopyTest` |
| A copy that fails again | Its dead letter has the first original's id and queue | `RedeliveryTest` |
| A change of client kind | Every kind of this release restores the original | `RedeliveryTest` |
| A tag that the client no longer selects | `PullAPIWrapper` would discard the message. The pull stops until the copy is in the retry topic, or for a pull consumer in the dead-letter topic | `RedeliveryTest` |
| A pull before the connection's heartbeat | It stops at the copy, since its tags are unknown | |
| A gRPC FIFO group | The embedded member orders it, and loads its body like the connector | `DeliveryAttemptTest` |
| A split or a move | The copy is an ordinary record of its key. A queue's index survives both | |
| Nodes of 0.3, or sealed queues | Refused, or with `--unordered` the retry topic: such a node would deliver the copy to every group | |
| A member of 0.3, or a stopped group whose last member was one | A letter with a key is redelivered as its original, or else [refused](bugs/core-redelivery-overlaps-key-in-drop-topic.md) | `DropPolicyScenarioTest` |
| A stopped native group of this release | The copy waits in its backlog, or is refused if the topic drops backlog | `DropPolicyScenarioTest`, `SubscriptionScenarioTest` |
| A stopped stock group | The copy waits in its backlog, or is refused if the topic drops backlog | `RedeliveryTest` |

## What remains

A pull that precedes its heartbeat, and a copy across a split or a move, have no test.
