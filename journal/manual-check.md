# A check of the manual

A model that wrote none of the code followed the manual in an unpacked package of 4cc277f6, on three cores of a busy machine, with budgets of 512MiB.
It ran the demo and about 210 commands, some with bad input, and compared the options, settings, metrics and methods that the pages name with the source and with scrapes. None was missing.

The commands covered topics, transactions, timers, dead letters, pauses, cluster settings, a rolling restart, adding and removing groups and spares, backups, restores,
a promotion, credentials, a standby's switchover and failover, a `file:` object store, and the Node.js example behind HAProxy. `GettingStartedTest` keeps the first page.

| Finding | Change |
|---|---|
| `cluster standby rejoin`, as the manual and `cluster health` gave it, timed out: the default server was in the fenced region, which refuses clients | The command also connects to the new primary. `StandbyCommandTest` names only fenced nodes once |
| `verify-backup` and `restore` called a misspelled directory an incomplete backup | They say that it holds no backup |
| `cluster init` of a standby said that it had written `admin.credentials`, which it had kept | It says so only if it has |
| `cluster start` counted removed nodes in "Starting 10 nodes" | It omits them |
| The changelog had three repeated entries, and one for a defect that no release had. It lacked three upgrade steps | Corrected |
| The manual lacked the role `standby`, and that a removed group's decisions are forgotten | Added |

Left as it is: `standby add --directory` takes a cluster whose hosts are all loopback addresses for a local one, and refuses it if `cluster start` did not start its nodes. So that step was not run for several hosts.

Not run: systemd, containers, the migration, S3, five replicas, `replace-node`, a real adoption, the last two steps of an authority's replacement, the upgrade from 0.3.0, and the Java, Spring and Remoting examples.
