# Pausing a subscription

## Problem

To stop a faulty consumer group, or to relieve its database, an operator had to stop all of its processes.

**Invariant.** From the return of a pause until its resumption, no native member starts a handler call and no gRPC consumer is sent a message. No Remoting consumer is sent one after a further second.
A pause changes no progress, so the resumption skips and reorders nothing.

## Options

Only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where is the flag? | In the controller's [subscription table](subscription-metadata.md), which every group applies from its own log | In each group's progress: a move, an added group and a restore would each have to carry it. A topic attribute: it has 1 KiB for all groups, and outlives a deleted subscription |
| How do members stop? | Their queues are revoked, and none is granted | Stopping the streams: a member would still handle its buffer, and the command could not tell when it had ended. A flag in the heartbeat: clients of 0.3 would ignore it |
| How does a Remoting connector learn of it? | It asks the leader of the queue's group, and sends messages only with an answer that is under 1 s old. Under load, it asks every 0.5 s in the background | Its own replica: one that is being rebuilt has an old table. `RESOLVE_PULL`: a pull that continues another never reaches the leader. Refusing locks: concurrent consumers take none |
| How does `describe` learn of it? | The same request | A field in `LIST_SUBSCRIPTIONS`: clients of 0.3 could not decode the list |

The cost for Remoting is two requests a second for each node and group, and one round trip to the leader for the first message after an idle second. It was not measured.

## Interactions

The tests are in `PauseScenarioTest`, unless another is named.

| With | What happens | Test |
|---|---|---|
| A running call | It finishes and is committed. Buffered messages wait | `runningCallFinishes...` |
| An open transaction, a timer | They become backlog, so P4 does not apply until the resumption | `pauseStopsOnlyItsGroup...` |
| A failover, a restart, a second region | The flag is in every log | `pauseOutlasts...` |
| A split or a move | The new queues are not granted. The command waits for all groups, also those without a queue of the topic | `pauseFollowsASplitOrMove` |
| A group's outage | The command fails, and says that the change is stored. The group applies it when it reaches the controller | `groupThatWasDown...` |
| A reset, a changed filter | Both work, and keep the pause | `resetAndChangeOfTheFilter...` |
| A restore | The newest metadata decides, as for any subscription | `restoredGroupAdopts...` |
| The deletion of the subscription or its topic | It ends the pause. A later subscription of the group is not paused | `deletionEndsThePause` |
| Retries | The retry topic is paused while all other topics are, [even if it is created later](bugs/pause-omits-a-later-retry-topic.md) | `retryTopicIsPaused...` |
| A redelivery | The group counts as stopped, so a `drop` topic refuses it | `redeliveryInADropTopic...` |
| A quota or a full disk | The backlog counts as that of a stopped group. The command is a metadata update | None |
| Mixed versions | Refused before the finalization. A member of 0.3 sees a revocation, and the command waits up to 10 s for its calls | `pauseIsRefused...`, `pauseReturnsOnlyWhen...` |
| Remoting consumers | Their pulls return empty after 1 s, at the same offset | `PauseTest` in `rocketmq-tests` |
| gRPC consumers | The node's member loses its queues. A received message can still be acknowledged | `PauseTest` in `grpc-tests` |
| Readers without a group | Unaffected | |

The simulator's random runs do not pause, because its checker would report the late timers.
