# A second restore of a group ignores its new addresses

- **Found by:** an independent model that tried to break the recovery fixes.
- **Symptom:** After a second restore on new ports, 47 of 100 sends were acknowledged.
- **Cause:** The restored plan's version does not exceed that of the running topology.
- **Failed attempt:** In fea977b8, `ClusterRestore` built on the running topology. The addresses were published, but in one of two full builds the cluster
  stayed unhealthy for 60 s: the controller's leader had no acknowledgement from the restored member. The cause is unknown, and the change is undone.
- **Test:** `PartialRestoreTest#secondRestoreOfAGroupPublishesItsAddresses` is expected to fail.
