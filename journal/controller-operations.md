# Resets, node replacements and dead-letter moves as controller operations

## Problem

In 0.3.0 the client library and the command line ran these three, one request at a time. An interrupted reset reported "only some queues may
have been reset", an interrupted dead-letter move left a copy whose original was unacknowledged, and brokers defended themselves against
late requests with a fence in the leader's memory.

**Invariant.** An operation that the controller has accepted ends without its caller. Each of its steps takes effect at most once, and
never after a step of a later operation on the same subject.

## Mechanism

| Part | Decision | Rejected |
|---|---|---|
| Planning | The caller only reads. Its request is the whole plan, in terms that survive splits and moves: a topic id, routing hashes and offsets | Planning in the controller: a dry run and a confirmation need the plan first, and the searches would be written twice |
| Start | One metadata change. It therefore has the retries and the base version of all changes, so an abandoned start cannot follow a later one. The resulting metadata version is the operation's id, which rises across restores | An id from the caller has no order |
| State | A checkpoint section of the controller, outside the metadata | Every step would be a metadata version for all groups and clients |
| Order | The operations of one subject (a consumer group, or a broker group) run in the order of their ids | Refusing the second makes every caller retry |
| Step | The controller logs a step before it sends it, and takes no other until that group has logged an outcome. A new leader repeats the logged step | Deriving the step from the layout: after a move, a new leader would repeat in the target what the source had applied |
| At most once | Each running operation has one of 256 slots. A group keeps the last step id and outcome of each slot, refusals included | A table by subscription disappears with the subscription, and a table by operation grows |

## Interactions

| Meets | Reset |
|---|---|
| The caller dies | Finishes |
| Controller failover | The logged step is repeated, and the group returns its stored outcome |
| A group is down | Before the start: refused, nothing changes. Later: waits, and names the group |
| Split or move | The group logs a refusal. The next step gives each new queue the offset of its hashes |
| Another reset | Runs afterward |
| Open transaction, pending timer | Unaffected: their messages get offsets above the plan's |
| Topic or subscription deleted | Fails; nothing remains to reset |
| Restore or promotion of the controller | Fails, with its count of finished queues: a lost later operation may have followed it |
| Full disk | Uses the reserved space, as commits do |
| Mixed versions | Refused until all groups have format version 4 |
| Kinds of client | The group applies the same change as before, so each kind restarts as before |

## Node replacement

The new node keeps the old node's id. A voter is a node id and a directory id, so a leader already treats the new directory as a learner,
lets it catch up, and then removes the old voter and promotes the new one in two changes. The operation adds what had no owner: the
checks, now made by the controller itself; one replacement of a group at a time; and the rollback. [Automatic replacement](self-healing.md) works differently: a spare keeps its own node id.

| Meets | Node replacement |
|---|---|
| The caller dies, or the controller fails over | Finishes; the timeouts start again |
| The group or the controller has no majority without the node | Before the publication: refused after 10 s. Later: waits |
| The old node returns | Before the publication: refused. Later: responses go to the new address, so it neither leads nor copies |
| The new node dies | After 5 minutes, or at once for a later replacement, the old addresses are published again |
| Restore or promotion of the controller, removal of the group | Fails. A copy that has begun is finished by its Raft group |
| Mixed versions | Below format version 4, the command line sends the single `UPDATE_NODE` of 0.3.0 |
| Splits, moves, transactions, timers, clients | As for the restart of one node |

## Dead-letter moves

The caller's plan has each copy's topic, key, tag and properties, and names its body by location. The rules that build copies therefore stay in the client,
and no body enters the controller's log. The controller sends a copy through an ordinary producer session, whose id and sequence it logs first.
The old driver tried the original and fell back to a copy after a refusal. The plan now asks `CHECK_PROGRESS_CHANGE` first, so a command with an
undeliverable letter changes nothing. Apply compares each original's position with the expiry, which replaces a second lookup after the change.

| Meets | Dead-letter move |
|---|---|
| The caller dies | While it plans: nothing changes. Later: finishes. A plan above 4 MiB is several operations, and the letters of those not yet started stay listed |
| Controller or group failover | The logged append or step is repeated, and gets its first outcome. Only if its session has expired is a copy sent twice |
| Split or move | A refused append or step is planned again in the next layout |
| Reset, or a second move of the same group | Runs afterward. A second addition finds its message acknowledged, and fails |
| A quota, an expired original, a deleted topic | Fails at that letter, which stays listed with all later ones |
| The acknowledgement exceeds the range limit after its check | An addition discards its dead letter. A resolution fails, and says that delivered letters are still listed |
| Full disk | Fences its session and fails, because waiting would block the reset that frees the disk |
| Restore or promotion of the controller | Fails. A source is acknowledged only after its delivery, so nothing is lost |
| Sealed queues, mixed versions | Refused |

## What was deleted, and what stays

The client's two drivers are gone, and so are the brokers' handlers of `SUSPEND_ASSIGNMENTS` and `RESET_QUEUE`. Their commands are still applied, for old logs
and for `StartAligner`. `CHANGE_PROGRESS` and `ChangeFence` stay: the deletion of a subscription uses the fence, and a client of 0.3.0 can
still unblock a key during a rolling upgrade. A step of the controller advances the fence, so no late request of such a client undoes it.

## What stays in the command line

`ArchitectureTest` names `GroupAdoption`, `AdoptedTopics` and `RollingRestart` as its exceptions.

| Command | Why the controller cannot run it | If the caller dies |
|---|---|---|
| [`cluster adopt-group`](group-adoption.md) | The given-up group is outside the topology, and its node and group ids may belong to others by now, so no request of the controller can name it. Its nodes are stopped, and only the command can start them. Its bodies would have to pass through the controller's node | The source is only read, so the command is repeated, at the cost of duplicates |
| The [rejoin](standby.md) of a fenced region | It is an adoption of that region's groups | Likewise |
| [`cluster restart`](rolling-restart.md) | It starts processes, and must not continue without its operator | At most one batch is stopped. The pause of replacement, which is the controller's state, expires |

An adoption's creation of topics and subscriptions could be an operation. But each is one idempotent request, and they are useless without the sends that follow.

`CHANGE_PROGRESS` cannot be deleted before the rolling upgrade from 0.3.0 is: that release's `LeaderRequests` sends it for each reset and dead-letter move.

## Wrong guess

The first fault tests injected their fault from the test's thread, once a condition held. The simulator evaluates conditions only between batches of events,
by which time two steps of a reset had ended. The faults are now scheduled from the observer of the request itself.

## Remaining work

- A reset or a dead-letter move cannot be cancelled. One that waits for a broker group delays the later ones of its consumer group.
- A replacement does not tell the old node that it was replaced, and the random simulator runs start no replacement.
- A rollback reaches a broker group through its leader. A group that loses its majority after the publication needs `cluster promote-survivor`, as before.
- Sealed queues are refused, so until their conversion only a client of 0.3.0 can dead-letter a message that blocks a key.
- Copies are sent one at a time, with four commits each.
- Delete `CHANGE_PROGRESS` together with the support for clients of 0.3.0.
