# Repair, scrub and verification

## Problem

Checksums found damage, but nothing removed it. Reading the recovery code showed something worse. It cut the log at the first damaged
entry, and replaced the whole state after one bad journal block. With one flipped bit on each of three replicas, in three different
positions, every byte had two good copies, and a restart of the group would still have lost data or elected no leader.

## Options

None of the rejected options was built; they fail on safety, not on speed.

| Option | Result |
|---|---|
| Erase and rebuild the replica | One mechanism, but it discards what may be the last good copy of something else. It remains for lost manifests. |
| Replace the state by a snapshot | Keeps the log, but needs a leader with an intact state. It remains for data that the leader has deleted. |
| Copy a peer's file blocks | Only the log has the same bytes everywhere. Queue files and compacted files depend on local budgets and timing. |
| Rebuild an index from the log | Visibility depends on sessions, transactions and timers, and no state exists below the older checkpoint. |
| Fetch logical ranges, and write them in place | Chosen. Log positions, queue offsets and journal offsets are the same on all replicas. |

- An entry is identified by position and term, so a peer may serve uncommitted entries, and repair needs no leader or commit position.
- A compacted file needs no repair format. Compaction already copies live records by reference, so it only had to fetch unreadable ones.
- Stopping on any unrepairable damage would turn one lost message into a lost group, since all three nodes find it. A node stops only
  if apply needs the range.
- A snapshot is not verified before it is installed. That would block a rebuild for as long as the only good copy is unreachable.
  Leaving it to the ordinary scrub lost data when the next disk was replaced, so the receiver now verifies it before it is shown as a follower.
- `storage verify` runs the production recovery and scrub on a file system that ignores writes, so no second parser can drift. It sorts
  references by log position in temporary files, so the log is read in order, and two entries for one record are adjacent.

## Wrong guesses and bugs

- The manifest was assumed to reach a new term within milliseconds. After a truncation it stayed at the old term until the next segment,
  and recovery then dropped intact entries after damage. It is now rewritten when the submitted term changes.
- Keeping the log after damage removed a protection: apply could read a truncated entry that a lost write had exposed. Reads from
  disk now compare each entry's term.
- The search in a queue file failed on any damaged block that it probed. Three replicas with three different bad blocks could each have
  failed to serve the others.
- New block boundaries can contradict a checkpoint that lists a prefix of the file, so a block repair is followed by two checkpoints.
- `current-state`, the plan and the identity were left to the next restart. The simulator, which verifies disks at the end of a seed,
  failed on them, and the scrub now covers them.
- Refusing metadata on rebuilt replicas was not enough. A plain restart answered from a checkpoint that could lack every topic.
- The scrub read retired queue files first, and at a low rate a long list of them outlasted a simulator run. Two checkpoints delete
  them more cheaply. That change exposed a counter that was never decremented: after a block repair, a node checkpointed forever.
- A scrub step refilled its 1 MiB buffer to finish its last entry, and read 10 to 13 MiB/s at a setting of 8. Its reads are now 128 KiB.

## Measurements

Three real nodes with 1 GiB memory budgets on the shared 32-core machine, at load averages of 40 to 70, before the last fix above. The
0.5 GiB log was in the page cache, so these runs do not show the cost of a scrub that reads the device.

| `plain` at 5,000/s for 10 s, alternating | Acknowledgement p50, ms | p99, ms |
|---|---|---|
| `scrub-rate: 1KiB` | 2.1, 1.6, 1.8 | 13.6, 6.9, 7.4 |
| `scrub-rate: 8MiB`, `scrub-interval: 1s` | 1.8, 2.1, 2.0 | 7.5, 8.4, 8.3 |

| Idle node, share of one core | Scrubbing | `scrub-rate: 1KiB` |
|---|---|---|
| Default settings, 25 to 40 s after a start | 6.1 to 6.3% | 5.1 to 5.7% |
| `scrub-interval: 1s`, just after the load above | 5.6 to 7.3% | 2.8 to 2.9% |

- Under `flash-sale` at 15,000/s, a 16 MiB segment was deleted on one node, truncated on the second and partly zeroed on the third. No
  send failed and all promises held. Consumers read two of the three; the first repair completed 0.13 s after the first failed read.
- `storage verify` checked 668 MB and 1.8 million references in 3.7 to 4.5 s, with a 256 MiB heap and at most 295 MiB resident.
