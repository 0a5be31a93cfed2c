# Checks went to producers without a checker

- **Found by:** an independent model that tested the clients.
- **Symptom:** Beside five plain producers, a successor resolved only 17 of 30 open transactions in 90 s.
- **Cause:** The node chose a random stream, waited 15 s for its answer, and learned nothing from answers.
- **Fix:** Until a checker is known, each client of the node gets the check, and the node does not wait. A decision marks its sender as a checker.
- **Test:** `ClientSelectionTest#checksReachTheOnlyProducerThatAnswers`.
- **Elsewhere:** A leader can still select a node that has only plain producers, which costs one check interval.
- **Cost:** Several checkers can be asked about one transaction at once. The first decision is final.
