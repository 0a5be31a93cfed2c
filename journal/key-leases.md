# Key leases

## Problem

Members owned whole queues, but order is by key. A queue could move only while none of its calls ran, so calls of length T cost a pause of T
([client-slow-call-idles-moving-queue](bugs/client-slow-call-idles-moving-queue.md)). A split or a move ends every assignment of a queue at once,
and may pause no key for more than 1 s.

**Invariant.** A member starts a call of a key only under an assignment, and while no key lease has that key. Whatever ends an assignment whose
member may still run calls leaves a lease, which ends only by its holder's report or with its membership.

## One mechanism for three events

A lease has a holder's member id, the ended assignment, its hash range, the queue's end offset at that moment, and a set of keys.

| Event | The lease begins with | It narrows when |
|---|---|---|
| Revocation | The keys that the member reports with its release | A call returns |
| Split | All keys of the parent | The holder has seen the lease in a heartbeat, stopped the queue and reported |
| Move | All keys of the queue, in the target | The same, in the target |

A queue whose keys are all leased is not assigned. Otherwise its owner gets the keys as a restriction, drops their messages, and refetches them
when they are free. Each report has the assignment's progress, which counts in every queue of the range below the end offset. The restriction
carries that progress to the new owner, so a rebalance, a split and a move duplicate nothing.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Does the parent's assignment continue in the first child? | No | The first child's stream has gaps for its siblings' keys. A gap counts as acknowledged, so a commit that applied to all children would lose messages |
| Where does a moved assignment end? | In the target | At the source, with the target asking: it needs no new client, but a hung call would keep the source group from being removed |
| Drain all members before the freeze? | Only clients of 0.3 | One paused member would pause every subscription of the shard, or delay the move |
| What protects an imported lease? | A period of its own, 4.2 s from the import | A membership in the target: its removal may already be in the log while the holder still has a lease of the source |
| How does an owner learn that its last restriction has ended? | Its heartbeat lists the restricted queues | A version for each queue is more replicated state, and the withholding of sealed queues' successors cannot change one at format version 3 |
| Who reports a hung call under a lease? | The holder, which looks the message's new position up | The new owner has dropped the key's messages, and does not know which one hangs |
| Does a lock's commit apply to all children? | Only if the connector commits to them | A stock client's later pulls of the parent's number are filtered, and only the connector knows where that began |

Entries in transit have no epoch, and the first child keeps the parent's queue id. A member therefore opens a new stream after a split, and a
reader names the hash range in each fetch. A client of 0.3 does neither. It can receive one frame of a sibling's messages twice, if that frame is
slower than its release and the next assignment.

## Interactions

`KeyLeaseTest` (K) drives one broker, `HungHandlerTest` (H) one client, and `ConsumerMoveScenarioTest` (S) the simulator.

| With | Behavior | Test |
|---|---|---|
| A failover or restart | Leases are replicated. A new leader restarts the period of imported ones | K, S |
| A paused or dead holder | Its keys wait until its membership ends. Its leased queues count toward its quota, so it gets none of the others' | K, S |
| A reset | The lease keeps its keys and loses its commits. A plan survives splits and moves, since offsets do | K, `ResetFaultScenarioTest` |
| A start at the latest | A move waits for a provisional start. A subscription that the source did not know starts at the end if its consumer is still waiting for the source, and otherwise at 0 | S |
| An operator's `dead-letter add` | Interrupts a hung call under a lease, also after a move | H, S |
| An open transaction, a timer | They reach the key's one queue, so its owner orders them | `SplitTransactionScenarioTest` |
| A closing member | It keeps only the keys of its calls, and still joins the target of a move. Making the move wait instead left a window of one round trip | `HandlerPoolTest`, S |
| A topic's deletion, a restore | Leases end with their subscription or membership | K |
| Memory | A lease counts as 4 acknowledged ranges and one for each key. Without that memory, it keeps all keys | |
| A client of 0.3 | Gets no queue with leased keys, sees a split as a revocation, and releases a moving shard before the freeze | K, `SubscriptionMoverTest` |
| A group at format version 3 | A revoked queue is released once its calls have returned, and serves its other keys beside a hanging one | `GroupMemberTest`, H |
| A Remoting lock | Moves with its queue. After a split, no child is locked until the parent's holder has committed the split offset, released either queue, or lost its lock | K, `SubscriptionMoverTest` |
| A reader | Continues in each child or in the target at its offset, and skips what it has handled | S |

## Copies for one consumer group

A redelivered dead letter is appended to its key's queue with the tag `%ADDRESSED%` and the property `pomelo.origin.addressee`. A bit in the
reference was rejected: references are rebuilt from records, and the tag hash already is such a mark. Delivery compares it in the header that it
reads anyway, and examines the record only on a match, so an ordinary tag with the same hash loses nothing.

[stock-redelivery.md](stock-redelivery.md) says which groups get such a copy, and how the connectors deliver it.

## Sealed queues

`broker.migration` withholds a whole successor until the subscription has finished its predecessors, and stores that with the commands of 0.3.
A failing key or an open transaction therefore delays the successor's other keys until the conversion. Resets, redeliveries of originals and
readers refuse such a topic. A new client or connector never trusts a leader of 0.3 to withhold a queue, and waits for its upgrade instead.

## Tests that were deleted or changed

| Test | Reason |
|---|---|
| `GrowthScenarioTest#handoverQueryDoesNotNeedTheGroupOfACompletedHandover`; two of `ResetFaultScenarioTest` on the removal of an empty sealed queue; five of `SplitResetScenarioTest` on format version 2 and a successor's outage | Deleted with the mechanism |
| `SplitResetScenarioTest#resetChangesNothingIfACallDoesNotReturn`, `#redeliveryChangesNothingIfACallDoesNotReturn` | Now the long calls of `#replayWaitsForTheRunningCall` and `#redeliveredOriginalWaitsForTheRunningCall` |
| Two redelivery tests of `SplitResetScenarioTest` | They expect the repeated message that an unsplit queue also delivers |
| `HungHandlerTest#revokedQueueKeepsOnlyTheKeyOfTheCallUntilItReturns`, `HandlerPoolTest#closingConsumerKeepsOnlyTheKeyOfAHungCall` | They replace tests in which the old owner served the other keys |
| `DropPolicyScenarioTest#replayOfARetainedQueueHasNoGap` | Its unacknowledged key is in the same child, since children expire separately |

## What remains, in order

1. Run the real client of 0.3.0 against splits, moves and sealed queues. Only protocol-level members of that release are tested.
2. Delete `UnconvertedQueues` and `WithheldQueues` once no supported release can have stored [sealed queues](seal-migration.md).
3. Run more growth seeds. Seeds 20,000 to 20,023 pass.
