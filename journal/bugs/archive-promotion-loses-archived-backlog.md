# A promoted survivor's manifest listed a deleted page

- **Found by:** an independent model that tested the archive.
- **Symptom:** A follower stopped, and another topic's oldest segments expired. After its promotion, none of the 1,000 unconsumed messages that it had stored was readable.
- **Cause:** A removal replaces a page, and the collector deleted the old one after 10 s. It waited for a standby, but not for a member.
- **Fix:** It also waits until every member has stored the latest removal. After a minute, health names the member. A drained group does not wait, so that a dead node cannot block its removal.
- **Test:** `ArchiveScenarioTest#objectsStayUntilAStoppedMemberHasTheirRemoval`.
- **Cost:** While a member is down, its group deletes no object. Replacing the node ends that, so a replaced node's manifest is not protected. Neither is that of a copied data directory.
