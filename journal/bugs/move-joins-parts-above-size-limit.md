# A move joined two parts of a topic above its size limit, which deleted messages

- **Found by:** a model that read the size limits.
- **Symptom:** Two groups each had 80 messages of a topic whose limit holds 100. After one part had moved to the other group, the resident part had 20, with no send and no warning. That held for `--retention-size`,
  for `--backlog-quota` and the automatic quota with the policy `drop`, and with an object store.
- **Cause:** The limits apply in each group, and the leader trimmed the sum.
- **Fix:** Messages that were in different groups [never displace each other](../../docs/formats/retention-policy.md#limits-after-a-move). The rule follows from the queues' layouts, so it needs no replicated state and no format version.
- **Test:** `JoinedPartsLimitTest`.
- **Cost:** A group can keep the limit once for each joined part, until the topic has received that much there. With an object store, it keeps up to one limit of new messages besides the old ones, and a new leader begins that count again.
  Such a topic is measured twice meanwhile.

| Option | Why it lost |
|---|---|
| Refuse the move | A topic in its steady state is at its `retention-size` in every group, and refills a raised limit |
| Scale the limit with the group's share of the hashes | Sizes do not follow hashes, and a topic that was created in one group has no original share |
| Keep the size found after the move as the limit | Each later send deletes an old message, although both parts had room |
| Add the moved bytes to the limit | Trimming them lowers the limit again, down to its old value without a send |
| One cutoff for the topic | A prefix counts as visible at its activation, so the moved part's excess deletes the resident part |

A lead that was wrong: early expiry in the target does not drop history because it is not copied yet. Such history counts as empty, so its topic loses less than it would with the copy, and only messages older than
those that it loses anyway. `MoveSpaceTest#earlyExpiryOfAnotherTopicKeepsHistoryThatIsNotCopiedYet` passed without a change.
