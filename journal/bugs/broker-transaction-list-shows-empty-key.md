# `transaction list` showed an unreadable key as empty

- **Found by:** The model that fixed [broker-check-has-empty-key-after-damage](broker-check-has-empty-key-after-damage.md), by reading.
- **Symptom:** A transaction with a damaged record looked like one without a key, which an operator might roll back for lack of a matching order.
- **Cause:** The response could not tell the two apart.
- **Fix:** It ends with the positions of those transactions. `OpenTransaction.keyUnreadable()`, the command and the console show them.
  Failing the listing would have hidden a transaction that is damaged on all replicas, and needs a decision.
- **Test:** `TransactionCheckerTest#listingMarksAnUnreadableKey`, seen failing before. No test covers the display.
- **Remaining:** Clients and leaders of release 0.2.0 still show an empty key.
