# A second restore of a group ignored its new addresses

- **Found by:** an independent model that tried to break the recovery fixes.
- **Symptom:** After a second restore on new ports, 47 of 100 sends were acknowledged.
- **Cause:** The restored plan's version did not exceed that of the running topology.
- **Fix:** If other groups run, the command moves the restored nodes within their topology, in the next generation.
- **Test:** `PartialRestoreTest#secondRestoreOfAGroupPublishesItsAddresses`.
- **Failed attempt:** The same fix was once undone, because its test failed by chance. That was [another bug](restore-controller-member-diverges.md).
- **Rejected:** A version from the current time, which [a fast clock](restore-fast-clock-freezes-topology.md) puts ahead of later generations.
- **Limit, by reading:** The addresses are still ignored if no other node ran during the second restore. Repeating the restore beside running nodes corrects that.
