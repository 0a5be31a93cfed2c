# A recall read every timer of its due time, and timed out

- **Found by:** An independent model that tested Remoting clients. Beside a million timers with one due time, 5 of 5 recalls of 200 KB timers timed out.
- **Cause:** A first attempt whose preparation takes 2 ms looks like a retry, so its recall [searches for earlier copies](history-recalled-timer-delivered.md).
  That search read all records of the due time, also for a timer with an order key if the topic used `KEYS`, and kept all their ids in memory.
- **Fix:** Copies have equal order keys and record sizes, and the indexes hold both. The handle states the size, for a sender's IPv4 and IPv6 address,
  and `FIND_MESSAGES` skips all other references. Only the ids of matches are kept. The conditions for cancelling a copy are unchanged.
- **Forwarded timers, fixed:** Each looked like a retry. Now only [a second announced attempt](remoting-recalled-forwarded-timer-delivered.md) does.
- **Rejected:** Answering before the search ends would confirm a recall whose copy is delivered if the node fails. A bound on the log position would depend on clocks.
- **Tests:** `RepeatedSendTest#recallReadsNoTimerOfAnotherSize` and `#recallReadsNoTimerOfAnotherOrderKey` in `rocketmq-tests`.
  In one run of the reproducer, whose burst has another size, the five recalls took 153 to 369 ms.
- **Open in 0.3.0:** Without an order key, the search still reads the topic's timers with the same size and due time, so a large burst of those can make the call time out.
  The named timer is cancelled first, and the search continues. An index of `UNIQ_KEY` in the schedule events would fix that, and has not been tried.
  `#recallWithoutAnOrderKeyReadsNoOtherTimerOfItsSize` is expected to fail.
- **Fix, in 0.4.0:** [attempts are related in apply](../send-attempts.md), in a table by fingerprint, so a recall reads no other timer. The search is deleted with its three tests.
  `StockClientScenarioTest` recalls at over 40,000 sends a second, and asserts that no node gets `FIND_MESSAGES`.
