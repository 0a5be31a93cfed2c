# A broadcast lite-pull consumer can skip a child's inherited messages (open)

- **Found by:** The design of [Remoting clients across splits](../remoting-growth.md).
- **Symptom:** The consumer is behind at a split. It commits in the parent, and restarts before it has polled any message of the child. The child then starts at that later offset.
- **Cause:** The parent continues once the child's first pull is served. A push consumer stores its start from an empty response, but a lite-pull consumer stores only offsets that it has polled.
- **Not tried:** Counting the child as started only once the client's report (request 307) has an offset for it, or its pulls have reached the split without a message.
- **Test:** `OffsetSequenceTest#broadcastLitePullThatRestartsBeforeItPollsAChildSkipsNothing` is expected to fail.
