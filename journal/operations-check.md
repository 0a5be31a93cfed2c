# An independent check of positions, operations and subscriptions

A tester who wrote none of the code recorded what clients sent and received on real processes. Up to 20 processes shared 4 cores, so the runs say nothing about latency.
The product changed between the runs, from 64e15583 to fdd3d96c. Faults were `kill -9` and `SIGSTOP`, and closed client connections; no network was partitioned.

## Promises and results

| Promise | Result |
|---|---|
| A [Remoting consumer](remoting-positions.md) skips nothing | Broken for `DefaultMQPullConsumer` by a split, without a fault: [remoting-pull-during-split-skips-child](bugs/remoting-pull-during-split-skips-child.md). Fixed since |
| A replay has no gap in a key, also after a takeover from native members | Held. Consumers without locks were exempt in rounds with a split or a second member |
| No commit undoes a reset or a lite-pull seek | Held |
| A dead letter is stored once, and its redelivery reaches each kind of consumer | Held |
| An [operation](controller-operations.md) takes effect once or not at all, whatever happens to its caller | Held |
| A waiting reset does not affect a recreated topic or a deleted subscription, and follows a group's removal | Held |
| A node replacement survives its caller, and a later one supersedes it | Held |
| A backup needs only a leader in every group | Broken: [recovery-backup-fails-beside-operations](bugs/recovery-backup-fails-beside-operations.md) |
| A [subscription](subscription-metadata.md) at the latest gets every later message, although retention is 1 s; a deleted one leaves no progress | Held |
| An [adoption](group-adoption.md) delivers what the group has acknowledged | Broken in four ways, below. Held on a secured cluster otherwise |
| A reader's checkpoint stays valid across splits | Broken for `seek`, below. Seeks by time held during splits, moves and a failover |
| `cluster restart` fails no send, and stops when a node stays down | Held |

| Finding | Test |
|---|---|
| `restore --abandon-groups` marked the group's nodes as removed, and no command started them for the adoption | `AdoptionCommandTest#groupIsAdoptedAfterClusterStart` |
| Adopted retries were acknowledged without a handler call if their topic got another id | `#pendingRetryIsDelivered` |
| A subscription at the latest from after the backup got none of its adopted backlog | `#subscriptionThatStartedAtTheLatestGetsItsBacklog` |
| The adoption was refused after a restore at other addresses | `#groupIsAdoptedAfterARestoreAtOtherAddresses` |
| A seek to a checkpoint from before a split did not replay the new queues' keys | `ReaderSeekHistoryTest` |

## Runs

| Harness | Work | Violations |
|---|---|---|
| `PositionRun`, client 5.5.1, before the fix | 30 rounds of 2,176 messages for 7 consumer groups | 2 rounds with the pull consumer's skip |
| The same, client 4.9.8 | 10 rounds | 1 round with that skip |
| The same, client 5.5.1, after the fix | 6 rounds, all with splits | None |
| `OperationRun` | 9 rounds of dead-letter moves, 2 of them with resets; a third of the callers closed their client during the call | None |
| The same, with three backups, and a restore of the one that succeeded | 405 dead letters in the backup | 2 failed backups |
| `SubscriptionRun`, 2 and 3 groups | 6 disturbances each. The second had 36 native and 27 Remoting subscriptions, and 9,661 sends; the first lost its counts | None |
| Command line: three node replacements, with the caller, the new node and a peer killed | 1,249 sends | None |
| Command line: `cluster restart` of 6 nodes, whole, interrupted and without a supervisor | 1,468 sends | None |
| Command line: `consume --from-time` and `--from-offset` after a split | 7 positions | None |

`PositionHistoryTest`, `OperationHistoryTest` and `SubscriptionHistoryTest` run a short selection. Their Javadoc names the properties for longer runs, such as
`-Dhistory.rounds=SPLIT,SPLIT,RESET/MOVE,SECOND_MEMBER`. A seed fixes only the delays and the chosen messages, not the history.

## Wrong guesses

- Dead letters seemed to vanish in a move. They were resolved, and `remove-group` deletes acknowledged messages, as documented.
- Adopted retries first arrived, because the recreated topic happened to get its old id.
- A reset cannot be left waiting by stopping a group first, since its start needs all groups. `PendingOperationTest` kills the group under a stream of resets.

## Not checked

Partitions; tag filters and broadcast consumers in these histories; Remoting consumers and subscriptions across a restore; the rollback of a replacement after 5 minutes;
`cluster restart` under a supervisor, with zones or with TLS under load; skewed clocks.
