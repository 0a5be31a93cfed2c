# `remove-group --directory` reported a group as removed that was never drained

- **Found by:** A model that read the code. A developer reproduced it with a group that was configured but not created, which the controller answers like an excluded one.
- **Symptom:** For a group that a restored controller lacks, the command asked nothing, stopped its nodes, marked them as removed and printed `removed`. Such a group may have undelivered messages.
- **Cause:** The command took every `GROUP_NOT_FOUND` for the end of an earlier removal.
- **Fix:** It needs the controller's answer that the group has been removed, and otherwise fails and changes nothing. It also asks before it prints that the data can be deleted, since a restore during the wait ends the wait too.
  The error code is the same in both cases and released, so the command compares the message.
- **Test:** `GrowthCommandTest#groupThatTheControllerNeverDrainedIsNotReportedAsRemoved`. The restore during the wait has no test.
- **Elsewhere:** `cluster start` also stops and marks nodes that the controller lacks, but says nothing about their data.
- **Cost:** One more request to the controller.
