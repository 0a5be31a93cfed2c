# A redelivered copy runs beside another call of its key

- **Found by:** an independent model that tried to break the retention fixes.
- **Symptom:** One ordered consumer ran a redelivered dead letter while a call of the same key was running.
- **Cause:** A copy arrives through the retry topic, and a consumer serializes keys within one topic. A fix had made every redelivery in a `drop` topic a copy.
- **Fix:** Those topics [redeliver the original again](bug-history-redelivered-letter-dropped-by-quota.md).
- **Test:** `DropPolicyScenarioTest#redeliveryOverlapsNoCallOfItsKey`, seen failing before.
- **Open, without an attempt:** a copy is still needed if the original has expired or a filter skips it, and a group that reads its retry topic gets only copies.
  The retry queue may belong to another member, so serializing inside one consumer would not suffice. `#redeliveredCopyOverlapsNoCallOfItsKey` is expected to fail.
