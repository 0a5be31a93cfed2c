# Padding made messages expire early

- **Found by:** An independent model that tested release 0.3.0.
- **Symptom:** With `disk-budget` 256MiB, 37,449 of 50,000 consumed messages of 200 bytes stayed readable, although their records filled 5% of the capacity.
- **Cause:** A synchronous send takes a whole block of the log. Expiry began at 70% of the capacity, and so kept the disk from reaching the 73% at which compaction begins.
- **Fix:** [Nothing expires early](../early-expiry.md) while live bytes are below 50% of the capacity. On three processes, all 50,000 stay readable.
- **Test:** `HistoryProtectionTest#paddingIsCompactedBeforeAnyMessageExpires`.
- **Limit:** With more live bytes than that, history expires although up to 20% of the capacity is dead. Freeing it would copy every record.
