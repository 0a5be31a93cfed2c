# A waiting move makes its target expire its own history (open)

- **Found by:** an independent model that tested limits.
- **Symptom:** A move waited for a transaction while its shard carried 8 MB/s. After 30 s, the target reached 70% of its disk and expired 65% to 87% of another topic's history, although live data took under 25%.
- **Cause:** The target copies each new message into a hidden queue, which cannot expire, and discards acknowledged copies only from 87%.
- **Test:** `MoveSpaceTest#waitingMoveKeepsTheHistoryOfItsTarget` is expected to fail.
