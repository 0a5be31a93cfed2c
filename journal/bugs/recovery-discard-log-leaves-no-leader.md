# `discard-log` left a group without a leader

- **Found by:** An independent model that tested recovery.
- **Symptom:** After the promoted side's logs were discarded, the group elected no leader, and `storage verify` reported missing files.
- **Cause:** The election had to be unanimous, and the kept log named the lost directory of one voter.
- **Fix:** A replica that counts as restored and has no log votes for its node, whichever directory the candidate names. An erased disk does not count as restored, and still does not vote. `storage verify` accepts a replica with only its initial vote.
- **Test:** `PromotionTest#abandonedLogIsElectedAfterTheOthersAreDiscarded`, `PromoteSurvivorTest`.
