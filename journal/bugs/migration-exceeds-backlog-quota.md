# A long migration exceeded the backlog quota

- **Found by:** a model that read the migration.
- **Symptom:** The command failed with the target's refusal, although the groups had consumed the copied messages in RocketMQ.
- **Cause:** The groups stayed at offset 0 in the target until the switch, so all traffic since the start counted as backlog.
- **Fix:** During the copy, each group moves to the newest mark that it has passed in the source. Marks are at most 10,000 offsets of a queue apart when they are taken, and are thinned
  by age instead of being dropped, so a lagging group passes some too.
- **Test:** `MigrationScenarioTest.consumedCopiesDoNotCountTowardTheBacklogQuota` failed with the refusal without the fix.
- **Elsewhere:** The target may now delete copies, so the switch fails if a group has moved back to deleted ones. That check also covers `--backlog-policy drop`, and has no test.
  The package lacked the command; `bin/package` now includes and starts it.
- **Cost:** The groups' offsets are fetched up to twice a second. The package has 29 MB more jars.
- **Attempts:** With serial requests for the offsets, `MigrationTest` did not catch up within 70 s on four busy cores, so they are concurrent. The earlier switch then overlapped the return of the
  test's stopped group, which stayed on the source and made the checker report losses. `MovingApplications` now holds such a member back until the switch has ended.
