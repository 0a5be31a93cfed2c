# A replaced node of an abandoned group is neither erased nor reported

- **Found by:** the model that built automatic replacement, by reading.
- **Symptom:** The node kept its replica and never became a spare, while health said nothing.
- **Cause:** Health dropped everything about a replaced node that answered.
- **Test:** `ReplacedNodeHealthTest#replicaOfAnAbandonedGroupIsNamed`.
- **Fix:** The warning `replica_orphaned` names the node, the group and the remedy. The replica is still kept, because it may be the last copy.
