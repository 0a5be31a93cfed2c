# The controller selected a spare that lacked the format version

- **Found by:** an independent model that tested upgrades.
- **Symptom:** A spare that was down during the upgrade returned with release 0.4.0. It replaced a lost member and exited, so the group had two replicas for a second `replacement-delay`. Neither `finalize-upgrade` nor `cluster health` named it.
- **Cause:** The replacement policy ignored the version in a node's report, and the finalization checks only the silence of members.
- **Fix:** A node without the controller's format version is no available spare and no successor. `finalize-upgrade` names the spares that do not answer, and health warns with `spare_outdated`. Also, `transfer-leadership --to` now says that its target is a spare, instead of "group -2 has no leader".
- **Test:** `SpareReuseScenarioTest#spareWithoutTheFormatVersionReplacesNoMember`, seen failing before, and `OutdatedSpareHealthTest`.
- **Rejected:** Refusing the finalization. A lost and replaced member is a silent spare too, and would block it.
