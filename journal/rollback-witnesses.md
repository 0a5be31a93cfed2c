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

## Divergence

The leader probed with the follower's own conflict hint, so that probe always matched. It now looks up its own point at that index. Reading
the next entry, which repeats the checksum, confirms an equal point in one read; only a mismatch scans from the segment's start.

Resolving a divergence automatically in favour of the majority was rejected: the minority may be the side that was never rolled back.
