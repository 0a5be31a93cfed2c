# The console of a spare served only the overview

- **Found by:** an independent model that tested the console.
- **Symptom:** On a spare, or a replaced node that had returned, the other pages failed with 503 after 5 s. Suggested commands named the spare as `--server`.
- **Cause:** A query's client knew only the serving node, and a spare has no metadata.
- **Fix:** A node that is not a member with a known leader gives the client the members of its plan. The overview names an answering member for commands.
- **Test:** `ConsoleNodeRoleTest#spareServesThePagesAndTheWarningsOfAHealthyCluster`.
- **Attempts:** With only the primary's members, a standby whose primary was lost showed a connection error instead of the missing groups, so a standby adds itself. A serving member still uses only itself, because another cluster may have taken a stopped member's address.
- **Cost:** One or two local status requests for each query.
