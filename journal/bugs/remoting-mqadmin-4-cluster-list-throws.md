# `mqadmin clusterList` of 4.9.8 printed a NullPointerException for each node

- **Found by:** an independent model that tested stock clients. It was reproduced against three nodes.
- **Cause:** `ClusterListSubCommand.printClusterBaseInfo` splits `putTps` and `getTransferedTps` without a null check, and the node sent neither.
- **Fix:** the node sends both as `NaN`, because it does not measure them. It also sends `getTransferredTps`, which 5.x showed as a rate of 0.
- **Elsewhere, by reading:** `clusterList -m` ignores its missing fields, and prints 0.
- **Test:** `AdminScenarioTest#runtimeInfoHasTheRatesThatMqadmin4Requires`.
