# `cluster secure` with the second region's directory skipped the first

- **Found by:** An independent model that tested the operator's commands.
- **Symptom:** After a switchover, `cluster secure --directory shop/standby --rotate-admin` left the replaced secret in `shop/node-*/security`.
- **Cause:** The command descended into the second region, and never ascended to the first.
- **Fix:** It covers both regions with either directory. `cluster init`, which lists no changed files, writes only its own region's.
- **Test:** `RegionSecurityFilesTest#rotationWithTheSecondDirectoryChangesAndListsAllNodes`.
