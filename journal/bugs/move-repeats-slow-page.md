# A move repeated a slow page without progress

- **Found by:** an independent model that tested history and moves. One move under light traffic took 3 minutes on contended cores, and reported "did not answer READ_SHARD".
- **Symptom:** With 30 ms for each read from disk, 200 acknowledged messages were never copied, and 2,000 unacknowledged messages or timers never moved.
- **Cause:** A page was limited by bytes, and its request by time. A timeout discarded the source's work, the same page was requested again, and the abandoned read kept using the disk.
  Light traffic is the worst case, because the time of each message then takes serial reads of log headers.
- **Fix:** The source ends a page after a fixed time. It cannot interrupt one read of scattered records, so the requester also [reduces the page](../../docs/formats/wire-move.md#steps) after each timeout.
- **Test:** `SlowDiskMoveTest`.
- **Cost:** After an outage of the source, up to five pages are smaller than they could be.
- **Limit:** The read of a single record of history must take less than 4 s, and a handover's last page less than the 800 ms of a freeze.

| Option | Why it lost |
|---|---|
| Longer timeouts | Any value is too short for some disk, and each one delays the copy after a lost response |
| Let a repeated request join the running read | Two requests differ in their horizon and free memory, and a new leader has no such read |
| Read headers in parallel | It gains a constant factor, and takes the cold readers from consumers |
