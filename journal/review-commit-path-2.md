# Review of the commit path

A model that wrote none of this code read the changes to Raft, the log and the peer connections from 0728fbfe to 500b2cf9. It found no
defect. The pass was by reading only: it wrote and ran no test for these candidates.

| Candidate | Result |
|---|---|
| The log writer's marker is overwritten by an older one from the marker writer | No case found: both write under one monitor, and the log writer clears the waiting marker first |
| That clearing drops a newer marker | No case found: a marker is embedded only while no batch is unsynced |
| An entry is reported durable after a failed marker sync | No case found: the failure stops both stages before any completion is queued |
| Paused background I/O and a log that waits for disk space block each other | No case found: a waiting write makes the preallocator report a full disk, which ends the pause |
| Resuming the paused executor reorders tasks | No case found: every run takes the head of one queue |
| The peer decoder reuses a buffer that a receiver still holds, or uses it after the connection has become a relay | No case found: it checks the reference count, and its removal replaces the buffer |
| A spare chunk leaks when the log closes during its allocation | No case found |
| The split of `RaftNode` changed a condition | None found in a comparison of the changed conditions and return statements. The leader's id is now stored, and only `changeRole` sets it |

Not covered: the order of statements in the split classes, and a real power loss on segments that `fallocate` has prepared.
