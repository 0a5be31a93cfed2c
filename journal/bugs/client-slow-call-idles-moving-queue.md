# A slow handler call idles the other keys of a queue that must move

- **Found by:** the developer model that built [revocation and closing](../hung-handlers.md), by reading.
- **Symptom:** Another key's message, which could be a timer, waits for over 5 s. That happens in a revoked queue after calls of 8 s have returned, and beside
  a hung call if a handler closes the consumer.
- **Cause:** Members own whole queues. A queue can move only while none of its calls runs, so calls of length T need a pause of T.
- **Tests:** `HungHandlerTest.revokedQueueServesOtherKeysAfterSlowCallsHaveReturned` and `closeByAHandlerDoesNotIdleTheQueueOfAHungCall`.

Each attempt made its test pass, and was worse than the bug.

| Attempt | Result |
|---|---|
| Limit a revoked queue's pause to 4 s | With overlapping calls of 8 s, the queue had not moved after 295 s. Added members would get no work, and a reset after a split needs that release too |
| Interrupt a stopped consumer's calls after 3 s | A call of 6 s was interrupted and the close failed, although `closeTimeout` was 10 s |

**Fix:** [Key leases](../key-leases.md). The member releases the queue at once. Both tests were expected failures, and pass.
