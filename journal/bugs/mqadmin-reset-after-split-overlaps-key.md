# `mqadmin`'s reset ran a key's replay beside a native or gRPC call

- **Found by:** An independent model that tested the clients.
- **Symptom:** After a split and `resetOffsetByTime`, two calls of a key ran at once, and completed as 7, 0, 1, 2, 3, 4, 8, 5.
- **Cause:** The node awaited only the holders of Remoting locks. It did not suspend native members, which also serve gRPC consumers.
- **Fix:** That of [the skipped message](mqadmin-reset-after-split-skips-waiting-message.md): `SubscriptionReset` suspends the members first.
- **Test:** `OffsetSequenceTest#resetOfAPredecessorWaitsForANativeCallInItsSuccessor`. Without the fix, the reset ends during the call.
- **Cost:** The reset waits for running calls for up to 30 s, and the node holds back the group's Remoting commits and offset queries meanwhile.
  If the tool's own timeout ends first, it reports a failure, although the reset may still take effect.
