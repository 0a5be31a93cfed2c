# A promotion undid a node replacement in another group

- **Found by:** An independent model that tested recovery.
- **Symptom:** `promote-survivor --with` published the old address of a healthy node.
- **Cause:** The command gave the outdated plan of the survivor a new restore generation, and the controller published all of its addresses.
- **Fix:** The command starts from the newest plan. A recovering controller also skips an address that is unchanged from its own outdated metadata, if the node's group has newer metadata.
- **Test:** `TopologyRecoveryTest#promotionKeepsAddressThatTheSurvivorHasMissed`.
- **Elsewhere:** A restore of one group with an outdated `node.yaml` of another has the same effect, so `cluster restore` compares those files with the running nodes.
