# After a reset, a lite-pull consumer's commit of the finished replay is dropped

- **Found by:** an independent model that tried to break the fixes of Remoting consumers.
- **Symptom:** A clean restart after a finished replay delivered all 500 messages again. Release 0.2.0 does not do this.
- **Cause, by reading:** That commit has the offset of an outdated one, and is ignored.
- **Failed attempt:** `DefaultLitePullConsumerImpl.persistConsumerOffset` sends the same offset before the replay is polled and after it is committed.
  Admitting it made `litePullConsumerKeepsAResetUntilItHasPolledTheReplay` fail, which means a skipped replay.
- **Fix:** A replay that would end among the outdated offsets pauses one message below them, until the client reports that progress.
- **Test:** `OffsetSequenceTest#litePullConsumerCommitsAReplayThatEndsAtItsOldOffset`, `PullConsumerScenarioTest#litePullConsumerCommitsAFinishedReplay`.
- **Open:** A replay of one message has no offset at which to pause. The commit is also ignored if the consumer reports nothing during the pause, or if
  only messages that it filters out have followed. These repeat the replay after a restart, and skip nothing.
- **Why it stays, in 5.5.1's source:** The timer's request has only the group, the queue and the offset. A replay of one message ends at the offset that the client has had all along, so no request changes when it is polled.
  The client's report (request 307) shows an empty buffer from the `poll` on, before the application has handled or committed the message. Admitting the commit then would skip the replay after a crash.
- **Test of the open case:** `OffsetSequenceTest#litePullConsumerCommitsAReplayOfOneMessage` is expected to fail.
- **Cost:** The last message of such a replay waits for the client's next report, for at most 20 s.
