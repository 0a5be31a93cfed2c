# A rollback gives the controller two leaders in one term (open)

- **Found by:** A developer model that ran `RestoreScenarioTest#eachWitnessAloneKeepsRolledBackGroupFromLosingMessages` with 24 seeds. Four broke election safety,
  and one had no leader, which was not traced. That test now avoids the trigger, and a second reader required this one.
- **Cause:** Producers and other groups witness only broker logs. If the host's witness file is lost too, a rolled-back node votes for the controller again.
- **Status:** Open without an attempt. It is [a rollback without a witness](bug-rollback-without-witness-loses-entries.md), but other groups could witness the controller's term.
- **Test:** `RestoreScenarioTest#rolledBackControllerRepeatsNoTerm` in `simulation` is expected to fail.
