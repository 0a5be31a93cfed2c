# Rolled-back volumes

## Problem

Stop node 2, snapshot node 1, send, stop all, roll node 1 back in place, and start 1 and 2. Neither knows of the sends, so they elect a
leader without them, possibly for a term that node 0 has already led. When node 0 returned, equal terms and indexes were taken for equal
entries, and the group served no more.

## Options

| Option | Why not, or why |
|---|---|
| Wait for all three nodes after any restart | One dead node and a restart of another would stop the group. |
| Record per directory what it has stored, at every witness | Clients and other groups do not know directories. It is kept for peers and the host's file, where it marks the node as restored. |
| **Record a commit of the group, and require it of candidates** | Chosen. Raft's own rule says that every leader has it, so it costs an intact group nothing, and one mechanism serves all witnesses. |
| Let a client report the position of its last acknowledgement | Without a term, a witness would keep objecting after a deliberate restore. Any client could also invent one, so nodes sign what clients repeat. |

A unanimous election overrides the witnesses, which is how a deliberate restore starts. Its term comes from the clock, so that a witness
that turns up later is older than the new log.

The host's file is written once a second, and not with each commit: a second sync on another device would bound the log's latency.

## Late witnesses

A starting node waits for no witness once both peers have answered, so a group that is rolled back as a whole can elect its leader before a
producer reconnects. Comparing the witness with the log's end then shows nothing, since the new term is higher. Each replica therefore also
checks that its committed log contains the witnessed point, and otherwise moves to a new restore generation.

That election needs only a majority. The logs have diverged by then, so waiting for every node would save nothing. Only committed entries
count as evidence: an entry can be committed by a later leader while another replica still holds uncommitted entries of a term in between.

## Consumers that outlive a rollback

Only producers were witnesses. A surviving consumer kept its membership and its offsets, and skipped the new messages below them until a
producer happened to reconnect. `RestoreScenarioTest` failed in four new cases before these changes, and `RestoreTest` with stock RocketMQ consumers.

| Option | Why not, or why |
|---|---|
| End all memberships whenever a majority has restarted | Every full restart would repeat messages and delay timers by a lease. |
| Send the last delivered record id with each commit | A fired timer has an old id, and a filtered message has none. It also adds work to each delivery. |
| **Make consumers witnesses, and verify a report before the connection's next request** | Chosen. It costs one small request every 2 s. |

The test still failed with that alone. The outage was shorter than a lease, and a follower served the consumer's stream during the
election. A replica now serves no consumer and renews no lease between learning of a new generation and applying its first command.

A group can repeat a lost term and pass the witnessed position. The signed commit therefore also carries a record id, which no other history
has. The same id is a lower bound for the next epoch, so ids no longer depend on the clocks where a witness survives.

A restore marks the queues of subscriptions without members as reset, which already makes the broker ignore RocketMQ commits. That alone
would deliver from the old offset for half a second, so a connection's first pull of a queue asks the leader.

## What cannot be detected

| Case | Why |
|---|---|
| No witness is newer than the snapshot | Every surviving byte equals that of a cluster which was stopped at the snapshot. A witness that is never older would put a second round trip or sync into each commit, so the last 2 s remain. |
| No witness survives, and the clocks repeat a lost time | The leader's inputs are those of the lost leader. Only a random base differs, and 18 digits are too few for that; see [record-ids.md](record-ids.md). |
| A RocketMQ consumer without stored offsets pulls at an offset that the restored queue has reached again | Its request equals that of a consumer which has read the new messages. The protocol has no field that the client repeats for the server. A running push consumer is now [asked](bugs/remoting-broadcast-skips-after-restore.md). |

## Divergence

The leader probed with the follower's own conflict hint, so that probe always matched. It now looks up its own point at that index. Reading
the next entry, which repeats the checksum, confirms an equal point in one read; only a mismatch scans from the segment's start.

Resolving a divergence automatically in favour of the majority was rejected: the minority may be the side that was never rolled back.
