# Check of spares, unerased segments and inherited leases

Real processes ran on three overloaded cores, so the runs say nothing about latency. `replacement-delay` was 3 to 6 s. "Checked load" is `pomelo bench run`
at 100 to 700 messages/s, with transactions and timers. Every run ended with `storage verify`, which had no finding.

## Bugs found

| Bug | Test of the fix |
|---|---|
| A replaced node whose group was then removed kept its data and never became a spare, while `cluster health` reported nothing | Rechecked under load |
| `max-connections` below the number of clients refused the command that resets it, and `cluster health` advised a promotion | Rechecked under load |
| The stable address of a replaced node had no backend. Nor had that of a node that joined another group and then failed | `StableAddressGroupsTest`, `HaproxyConfigTest`; rechecked with HAProxy |
| A refused `add-spare` before `finalize-upgrade` left its `node.yaml`. Each `cluster start` then failed, and 0.3.0 could not read the directory | `ReleaseArchive#upgradeCluster` |

## What held

| Scenario | Result |
|---|---|
| Secured: a kill, a return with an empty disk, a paused member, an erased successor, `cluster restart` | 20,169 acknowledged; no violation or failed send |
| Backups after exchanges, restored at the same and at other addresses | The groups' members and the messages were right |
| Two groups: nodes change their group, one is then erased, `remove-group`, `add-group` | 24,067; no violation or failed send |
| A new member is paused while the old one returns; the leader dies after another replacement | 29,748; likewise |
| The controller's leader dies right after its decision; `replace-node` of a former spare; `cluster restart` | 15,526; likewise |
| Five replicas: two losses at once, two rebuilds, two more losses | 11,469; likewise |
| A zone of two groups is down for over three delays | No rebuild. 13,729; likewise |
| During a rebuild at 1 MiB/s: the leader's death, `remove-spare` of the old node, a member's restart, `remove-group` | All 5,000 and 6,000 preloaded messages were read |
| Two of three members are lost, with a spare | No automatic promotion. In another run, `promote-survivor` worked after an exchange |
| Upgrade, restart, an erased node, rollback to 0.3.0, upgrade, finalization, a replacement; the client of 0.3.0 | 40,099; no violation or failed send |
| The stock Remoting client through HAProxy: two replacements, then the leader's death | 12,638; no violation, 7 failed sends, whose cause was not examined |
| Twelve odd arguments of `config set` | Ten were refused with their cause. An unknown package in `log-level` and an unknown `leader-zone` were accepted, and are now refused |
| 770 MiB of log in a disk budget of 256 MiB. Five times: pause both followers, kill all nodes, start the followers first, and later pause the leader | 102,882; no violation. 295 sends failed |
| Two consumer processes. Twelve pauses of 2.8 to 6 s, with the leader killed or paused from 0.9 s before to 4 s after | 20,338 calls, no overlap outside the documented case. Keys moved 3.78 to 4.36 s after the pause began |

An earlier run of the disk scenario (90,536 acknowledged) kept P1 to P3. Its late timers are void, because the script wrote an invalid outage file.

## Observations

- One rebuild copied 96 MiB in 8 s at `rebuild-rate=1MiB`; a later one kept the rate. Entries in the leader's tail cache [were exempt](bugs/rebuild-from-cache-exceeds-rate.md).
- `cluster restart` does not suspend replacement. With a delay below a node's restart time, the node is replaced, and the command stops with an error. It now [pauses replacement](rolling-restart.md#pausing-replacement).

## Not tried

Network partitions, power loss, gRPC and Remoting 4.x clients, a replacement during a move, and high rates.
