# A group stops if the successor of a node with a stalled disk fails right after its promotion

- **Found by:** `AutomaticReplacementScenarioTest#secondSpareFollowsOneThatDiesWhileItReplacesAStalledNode`, after an unrelated change of timing.
- **Symptom:** The group had four voters, of which one was stalled and one dead. It committed nothing more, not even the next replacement.
- **Cause:** Only a silent voter left before its successor's promotion, and a follower with a stalled disk still answers heartbeats.
- **Fix:** A voter that is not caught up leaves first too.
- **Test:** `AutomaticReplacementScenarioTest#replacementOfStalledFollowerNeverNeedsTheSuccessorsVote`. From format version 5, a [joint membership](../joint-membership.md) takes the place of this order.
- **Cost:** While a lagging voter is replaced, the group has two voters for one membership change, as with a silent one.
