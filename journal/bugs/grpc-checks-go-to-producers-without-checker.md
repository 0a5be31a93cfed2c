# Checks went to producers without a checker

- **Found by:** an independent model that tested the clients.
- **Symptom:** Beside five plain producers, a successor resolved only 17 of 30 open transactions in 90 s.
- **Cause:** The node chose a random stream, waited 15 s for its answer, and learned nothing from answers.
- **Second cause:** `CheckSender` rotated a group's members with each batch. Two transactions that became due in turn therefore always reached the same two nodes, and a node
  with only plain producers kept one of them open: a run resolved only 29 of 30 in 90 s.
- **Fix:** Until a checker is known, each client of the node gets the check, and the node does not wait. A decision marks its sender as a checker.
  The leader selects the member from the transaction's own check count, so its successive checks visit every member that has credits.
- **Tests:** `ClientSelectionTest#checksReachTheOnlyProducerThatAnswers`, and `TransactionCheckerTest#repeatedChecksOfEachTransactionReachEveryMember`.
- **Elsewhere:** The second cause also affected native and Remoting producer groups with a member that always answers "unknown". Within a node, both adapters select a client at random.
- **Cost:** Several checkers can be asked about one transaction at once. The first decision is final.
