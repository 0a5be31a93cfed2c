# Of two known clocks, a fast one makes relative delays late

- **Found by:** reading, during [the audit of clock reads](../group-time.md).
- **Symptom:** a node has read only one peer's clock since its start, because the third node is down. If either clock is ahead, its Remoting delays
  and its retries end that much later, also after the third node's return. No timer is early.
- **Cause:** two clocks cannot outvote each other, so `MedianWallClock` takes the later one.
- **Open.** The leader breaks that tie with its log's last timestamp. `NodeStatus` would have to carry that choice.
- **Test:** `WrongClockScenarioTest.fastClockOfTwoDoesNotProlongADelay`, expected to fail.
