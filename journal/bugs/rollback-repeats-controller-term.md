# A rollback gave the controller two leaders in one term

- **Found by:** A developer model that ran `RestoreScenarioTest#eachWitnessAloneKeepsRolledBackGroupFromLosingMessages` with 24 seeds. Four broke election safety, and one had no leader.
- **Cause:** Clients witnessed only broker logs. The controller's other witnesses were the first group's nodes, which can be its own members. If the host's witness file was
  lost too, a rolled-back node voted for the controller again, although a witness protected its broker log.
- **Fix:** A client also exchanges the controller's commit with each node that it uses and that hosts the controller. The nodes of the second group are witnesses too.
- **Test:** `RestoreScenarioTest#rolledBackControllerRepeatsNoTerm`, with either witness alone. Both cases broke election safety before. Its first version rolled back a node without a
  controller replica, and so showed nothing. The first test has its original steps again, and both pass with seeds 1 to 24.
- **Cost:** One more request of 36 bytes every 2 s on such a connection.
- **Limit:** Without any witness, this is [the open case](rollback-without-witness-loses-entries.md) of every log.
