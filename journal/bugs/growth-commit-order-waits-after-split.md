# After a split or a move, a topic with commit order waits for an open transaction (partly fixed)

- **Found by:** An independent model that tested growth and the operator's commands.
- **Symptom:** Nothing of the key arrives before the commit, and then 3, 1, 2 instead of 1, 2, 3.
- **Cause:** The commit publishes into the sealed queue, which precedes the whole successor.
- **Fix:** From format version 3, a seal assigns such a half message to its key's open queue if that is in the same broker group. The record and its
  id stay unchanged. `RelocatedRecords` keeps the new queue id until the message has expired, and substitutes it in every read.
- **Test:** `SplitTransactionScenarioTest#nothingWaitsInATopicWithCommitOrder`, seen failing before. `CommitOrderScenarioTest` adds repeated splits,
  replays, lookups by id, restarts and expiry.
- **Cost:** One more checkpoint section, with up to 16,384 records outside the memory budget. They are delivered by an asynchronous read.
- **Remaining:** A key that moves to another broker group, and transactions beyond that limit. `#nothingWaitsAcrossAMoveInATopicWithCommitOrder` is an
  expected failure. A message's id names its group, so a copy in the other group would have another id than `prepare` returned.
- **Failed attempt:** The sealed queue did not report such a key as held. Nothing waited, but a message that was sent after the commit overtook the
  committed one (`#sendAfterACommitFollowsItAcrossAMoveInATopicWithCommitOrder`).
- **Not built:** Delaying a move until no such transaction is open would have to refuse new ones meanwhile, and one unresolved transaction would block it.
