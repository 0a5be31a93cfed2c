# After a reset, a lite-pull consumer's commit of the finished replay is dropped

- **Found by:** an independent model that tried to break the fixes of Remoting consumers.
- **Symptom:** A clean restart after a finished replay delivered all 500 messages again. Release 0.2.0 does not do this.
- **Cause, by reading:** That commit has the offset of an outdated one, and is ignored.
- **Open:** `DefaultLitePullConsumerImpl.persistConsumerOffset` sends the same offset before the replay is polled and after it is committed. Admitting
  it made `litePullConsumerKeepsAResetUntilItHasPolledTheReplay` fail, which means a skipped replay. Withholding the replay's end until the client
  reports another offset was not tried.
- **Test of the open case:** `OffsetSequenceTest#litePullConsumerCommitsAReplayThatEndsAtItsOldOffset` is expected to fail.
