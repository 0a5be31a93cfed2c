# Checks went to producers without a checker

- **Found by:** an independent model that tested the clients.
- **Symptom:** Beside five plain producers, a successor resolved only 17 of 30 open transactions in 90 s.
- **Cause:** The node chose a random stream, waited 15 s for its answer, and learned nothing from answers.
- **Fix:** Until a checker is known, each client of the node gets the check, and the node does not wait. A decision marks its sender as a checker.
- **Test:** `ClientSelectionTest#checksReachTheOnlyProducerThatAnswers`.
- **Elsewhere:** A leader can still select a node that has only plain producers, again and again: a later run resolved only 29 of 30 in 90 s. That case is open, and has no test.
  By reading, `CheckSender.sendChecks` rotates the nodes per batch, and should do so per transaction.
- **Cost:** Several checkers can be asked about one transaction at once. The first decision is final.
