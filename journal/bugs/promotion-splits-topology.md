# A promotion left clients and Raft with different members of a group

- **Found by:** an independent model that tested the promotion of replaced nodes. Release 0.4.0 has it.
- **Symptom:** The survivor was down while a spare replaced it. After its promotion, the cluster never became healthy, and every send was refused while the spare led.
- **Cause:** Only the spare's plan had the replacement, and the command sent that plan to all nodes. `BEGIN_GENERATION` kept the survivor's topology with its lower version. The controller and the clients used that one, and the nodes the plan's.
- **Fix:** If the plan's topology is newer than any that the controller can recover, the generation begins with an empty `Relocation`. That publishes the surviving topology in a higher version, so the lost replacement is undone on every node. No format changes.
- **Side effect:** That [undid additions](promotion-drops-planned-group.md) too.
- **Test:** `SurvivorPromotionTest.nodesAndClientsHaveOneTopologyAfterAReplacementIsLost`.
