# The default disk budgets of one host exceeded its file system

- **Symptom:** `cluster init` with more nodes than hosts gave each node the default of 80% of one file system.
- **Fix:** `disk-budget` accepts a percentage, since the command cannot see the hosts' disks. `cluster init` and `add-group` write equal shares. For nodes that an operator
  has configured, `cluster health` adds up the budgets of each host and device, and warns.
- **Test:** `DiskSharesTest`, `VolumeWarningsTest`.
- **Rejected:** Dividing the default at each start by the topology's nodes with the same host. They may have separate disks, and an upgrade would then expire their history.
- **Elsewhere:** The default `memory-budget` also assumes one node on a machine, but is at most 4 GiB. It is unchanged.
