# `remove-group` during a rolling upgrade stopped the nodes of release 0.2.0

- **Found by:** An independent model that tested the operator's tools.
- **Symptom:** The removal moved a controller of format version 3 to two nodes of 0.2.0. They exited, and their broker group, which had all keys, acknowledged 0 of 100 sends.
- **Cause:** `ControllerMembership` selected new members without asking for their versions. The simulator hid it: its old nodes reported the current version in their status, and did not stop.
- **Fix:** A node is listed or added only after it has just reported the controller's version. Without three such nodes nothing changes, and the wait `controller_member` names the version.
- **Test:** `UpgradeScenarioTest`, from versions 1 and 2. The first is the known case of a 0.1.0 node that never became a voter.
- **Elsewhere:** `replace-node`, `add-group` and `promote-survivor` also accepted nodes of an earlier release, and now refuse them before any change
  (`TopologyRecoveryTest#nodeOfAnEarlierReleaseNeitherJoinsNorBecomesAVoterOfAPromotion`). A promotion compares the releases, because a survivor without a leader may not have applied its own version.
- **Limit:** A leader of release 0.2.0 does not report the version of its log, and does not check the nodes that it adds. An old release that is started at a member's address still stops with an error.
- **Cost:** Each step that adds a member first asks all candidates, which takes 250 ms, or 5 s if one is silent. A field in `DESCRIBE_LOG`.
