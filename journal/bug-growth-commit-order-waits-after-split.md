# After a split, a topic with commit order waits for an open transaction (open)

- **Found by:** An independent model that tested growth and the operator's commands.
- **Symptom:** Nothing of the key arrives before the commit, and then 3, 1, 2 instead of 1, 2, 3.
- **Cause:** The commit publishes into the sealed queue, which precedes the whole successor.
- **Status:** Open; no fix was built. Omitting the held key would let two members handle it at once, and a later message overtake the commit.
  Publishing into the successor needs a copy of the record, which names its queue, and a protocol between groups after a move.
  Delaying the seal until no such transaction is open would have to refuse new ones meanwhile, and one unresolved transaction would block every split and removal.
  Serializing a key [within one consumer](bug-growth-timer-overlaps-key-across-seal.md) does not suffice, since another member may own the sealed queue.
- **Test:** `SplitTransactionScenarioTest#nothingWaitsInATopicWithCommitOrder`, an expected failure.
