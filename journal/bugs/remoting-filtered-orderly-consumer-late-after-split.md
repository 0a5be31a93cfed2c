# An orderly consumer with a filter waited up to 15 s after a split

- **Found by:** An independent model that tested the [handover of broadcast consumers](remoting-growth-reorders-selectors-and-broadcasts.md).
  That fix caused the wait for them; clustering consumers already had it.
- **Symptom:** If the filter skipped a queue's last message, timers in its successors arrived 5.6 to 15.2 s late.
- **Cause:** A push consumer's offset passes skipped messages only at an empty response that finds its buffer empty. The node held each pull for 15 s,
  and the handover withheld the successors meanwhile.
- **Fix:** A filtered push pull of a sealed queue waits at most 1 s, until the client has reported the pull's offset. A seal wakes the pulls that already wait.
- **Test:** `OffsetSequenceTest#pullsBehindASkippedMessageEndEarlyAfterASplit`, for both message models. It failed without the fix.
- **Elsewhere:** Moves seal queues in the same way, and SQL filters take the same path. Pull and lite-pull consumers have no handover.
- **Cost:** A broadcast consumer reports no offset, so one with a filter pulls each sealed queue about once a second until the queue is removed.
