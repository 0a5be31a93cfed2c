# A reader skipped messages that were sent after its start

- **Found by:** an independent model that tested the native client.
- **Symptom:** With one broker group unreachable during the start, it missed 102 of 200 later messages.
- **Cause:** It took each queue's end at that group's first answer, however late.
- **Fix:** After `start` has returned, the reader asks the group's leader for the offsets of the time of its start call, with the new
  request `FIND_START_OFFSETS`. It sends an age, not a time, and repeats with a margin if the response was too slow to bound the error.
- **Test:** `PartialStartTest.readerStartsInALateGroupAtTheOffsetsOfItsStart` and `LateStartTest.readerGetsTheOffsetsOfItsStart`.
- **Elsewhere:** [A member](recovery-latest-member-skips-after-restore.md) had the same mistake.
- **Attempts and cost:** Refusing a partial start was simpler, but breaks the documented start. If the late group runs an older release, the
  reader terminates with an error.
