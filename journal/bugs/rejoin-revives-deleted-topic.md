# A rejoin created deleted topics and subscriptions again if the unshipped log was incomplete (partly fixed)

- **Found by:** An independent model that tested regions.
- **Symptom:** The old primary had uploaded and freed 110 MB of unshipped log. A topic and a subscription that were deleted after the failover returned.
- **Cause:** The first metadata update of the unshipped log tells which metadata both regions have had. Without it, everything counted as unshipped.
- **Fix:** A topic then stays deleted if the cluster has a tombstone of its name that is newer than the fenced group's metadata. Its messages are listed in `omissions`.
- **Open:** A subscription has no tombstone, and the cluster keeps only 128 of topics. Creating it is the safe guess, since its consumer would otherwise skip the backlog.
  The failover would have to store the standby's metadata version in the region plan, which is a change of that format and is not built.
- **Tests:** `RejoinOutcomeTest#topicStaysDeletedIfTheUnshippedLogIsIncomplete` failed without the fix. `#subscriptionStaysDeletedIfTheUnshippedLogIsIncomplete` is expected to fail.
