# After a promotion, a running learner waited for a lost commit position

- **Found by:** an independent model that tested the promotion of replaced nodes.
- **Symptom:** A node that was being rebuilt during the loss became a voter with the whole log, but stayed "catching up" and refused clients until it restarted.
- **Cause:** `LogPositions` kept the maximum of all leaders' commit positions. A promotion can lower that position, and `RecoveryProgress` waited for the old one.
- **Fix:** The maximum covers one restore generation. The first request of another generation replaces it. A new leader limits it to its own log, or a promoted survivor would report an apply lag that it does not have. No format changes.
- **Test:** `PromotionTest.runningLearnerServesWithoutReachingAnAbandonedCommitPosition`.
