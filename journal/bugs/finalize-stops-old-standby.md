# `finalize-upgrade` stopped a standby of the earlier release

- **Found by:** an independent model that tested the upgrade, on real processes.
- **Symptom:** with only the primary upgraded, health advised `finalize-upgrade`. The command succeeded, and every standby node exited, since it lacked format version 5.
- **Cause:** the command and the advice considered only the primary's topology.
- **Fix:** both ask each node of the standby region for its release. The command refuses while one is outdated or silent, and names it. That includes a fenced region, which may rejoin.
- **Test:** `ReleasedRegionsTest.finalizationIsRefusedWhileTheStandbyMayRunAnEarlierRelease` covers silent nodes. Outdated nodes need the earlier package, and were checked with it.
- **Cost:** a lost standby must be removed before the upgrade is finalized. Until then, `cluster health` also queries the standby.
