# The console hid warnings, and health blamed a broker group for the controller

- **Found by:** an independent model that tested the console.
- **Symptom:** `spare_down` vanished once the cluster was healthy, and warnings never appeared. A lagging controller replica was reported "in group 0", by `cluster health` too. Suggested commands lacked `--server`.
- **Cause:** The page drew causes only for an unhealthy cluster. Only the command asked the controller for its warnings. A cause got the group of the node that reported it.
- **Fix:** The command, `/health` and the overview share one evaluation, and the page shows all of it. It adds `--server` to quoted commands. The issues of a controller replica have no group, and follow those of the broker groups.
- **Test:** `ControllerHealthTest`, `ConsoleNodeRoleTest#spareServesThePagesAndTheWarningsOfAHealthyCluster`, `ConsoleTest#commandOfAHealthCauseGetsTheServer`.
- **Rejected:** A field for the replica in `HealthIssue`. Nodes of 0.4.0 would lack it, while the start of their messages already names the replica.
- **Limit:** A command that needs the operator's values, such as a new quota, is still only named.
- **Cost:** One request to the controller for each overview and `/health`.
