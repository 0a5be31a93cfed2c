# A promotion prefers a spare's partial log to a replaced voter's complete one

- **Found by:** an independent model that tested the core.
- **Symptom:** Two members lost their disks while a spare was copying the log. `promote-survivor` selected the spare, and the replaced node, which had returned and had everything, was erased. 364 of 5,000 acknowledged messages remained.
- **Cause:** The command read only the logs of the topology's members, and a replaced node has no group there while it still votes.
- **Test:** `SurvivorPromotionTest#replacedVoterWithTheNewestLogIsPromoted`.
- **Fix:** It reads the log of every running node that holds the group's replica. A replaced node becomes a voter if it is the survivor or the only second copy, and leaves as in any replacement.
- **Cost:** With the survivor as a fourth voter, the first commit needs two further copies instead of one.
