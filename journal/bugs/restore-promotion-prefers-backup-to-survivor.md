# A promotion preferred a restored backup to the survivor's newer log

- **Found by:** An independent model that tested restores.
- **Symptom:** Two nodes were restored beside a survivor. After the promotion, 100 of 500 acknowledged messages were delivered.
  Each restore of a group with two members of the controller also needed a promotion, which chose the backup's controller.
- **Cause:** A restored log ends with a membership entry in the next term, so it looked newer than any log of the backup's term.
- **Fix:** Votes, `DESCRIBE_LOG` and the promotion ignore that entry. Beside a running member of the controller, restored members start empty and elect it unanimously.
  The winner of such an election lists their new directories as voters, since it could otherwise commit nothing.
- **Test:** `PartialRestoreTest#promotionPrefersTheSurvivorToAnOlderBackup` and `#oneSurvivingMemberLeadsTheController`.
- **Not a bug:** Two nodes that were restored beside a twice-promoted survivor were once seen to elect no leader. That is intended: they have new directory ids and an older log, so neither side
  votes for the other. `cluster health` advises the promotion, which continues from the survivor's log.
  `PartialRestoreTest#nodesThatAreRestoredBesideATwicePromotedSurvivorContinueFromItsLog` checks that, with the survivor running and stopped during the restore.
