# One fast clock made a node refuse all gRPC calls as expired

- **Found by:** An independent model that tested [the expiry of signatures](grpc-signature-never-expires.md), which caused it.
- **Symptom:** One node's clock was 30 days ahead, and another was down. The third refused every call after its restart.
- **Cause:** Of two clocks, the later one counts. That keeps a delay from ending early, but makes a signature expire early.
- **Fix:** The expiry uses the earlier one.
- **Test:** `MedianWallClockTest#fastClockOfTwoDoesNotAffectTheEarliestTime` covers the new method. Only the finder's script covers its use.
