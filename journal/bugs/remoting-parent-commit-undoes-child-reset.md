# A Remoting commit in a split's parent undid the reset of the child

- **Found by:** An independent model that tested stock clients.
- **Symptom:** A push consumer had a full buffer from before a split. After a reset to the earliest offset, the child's offset returned to about 450, and about 200 of 2,000 messages were never replayed.
- **Cause:** The consumer confirmed the child's reset at once, and then reported its old offset in the parent. The inherited commit had the sequence of that report, so the child's leader took it for work since the reset.
- **Fix:** An inherited commit has the sequence of the pull that began its run of messages. The child's leader already ignores a source that precedes the client's confirmation, so no format changes.
- **Rejected:** Asking the parent's leader whether the client is current. That misses a reset of the child alone, and one that reaches the child's broker group first.
- **Tests:** `ChildStartScenarioTest`, for a reset of the topic and of the child alone.
- **Cost:** In a subscription that has been reset or restored, the child repeats the parent's buffer if the client has confirmed the change again since it began to pull. A start in the child does so, and so does the end of a lite-pull replay.
