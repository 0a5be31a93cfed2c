# Caveats and contradictions in the documents of 0.2.0

An independent model compared the documents of 0.2.0 with the product's requirements. It listed 39 caveats that promise less than those (L1 to L39), and 20
contradictions between pages (C1 to C20). Another model sorted them, by reading. [open-problems.md](open-problems.md) has the state of each bug named here.

## The effect of a setting or command that the user chose

| Id | Caveat | The choice |
|---|---|---|
| L3 | Unread messages expire without a subscription | Readers and broadcast consumers store no progress. A subscription holds its messages |
| L4 | Acknowledged messages are discarded | `--backlog-policy drop`, or `topic delete` |
| L11 | A key has a gap after a failed send | The application sent a new message instead of repeating the failed one |
| L13 | Order by due time, or by commit | A delay, or `transaction-order=commit` |
| L15 | A dead letter is skipped, and arrives later | `deadLetterAfter`, or the `dead-letter` commands. By default, an ordered group skips nothing |
| L20 | A committed database transaction is rolled back | `--transaction-timeout`, which is off by default |

## Impossible, with the reason

| Id | Caveat | Reason |
|---|---|---|
| L1 | The fault model | Three replicas cannot outvote two wrong clocks or disks, or detect a disk that discards what it confirmed |
| L2 | A send is unknown without a majority | The client cannot learn whether the next leader has the entry |
| L5 | A promotion or restore loses later data | No surviving copy has it |
| L8 | Damage on every replica stalls a queue | No copy is left, and skipping the range would be a silent loss |
| L10 | Order holds within one topic, and between sends that do not overlap | Concurrent sends have no order, and topics are consumed separately |
| L12 | A paused or hung handler call overlaps with the next owner's | A broker cannot stop another process's thread, and waiting for it has no bound |
| L21 | A check races with the database | The broker cannot read the database. The ledger pattern closes the race |
| L22, L31, L34 | Limits on transactions, bursts and waiting messages | Memory is finite. A request beyond a limit is refused, and nothing is lost |
| L24 | The 5 s bound needs a consumer that keeps up, and two correct clocks | A timer may not fire early, so two clocks must agree |
| L25 | A delay counts from the producer's clock | Only that clock knows when the call began. The part about one node's clock was a bug, K2 |
| L32 | Sends yield to due timers | At full capacity one of them must wait, and only timers have a deadline |
| L37 | `storage verify` stops at the checkpoint; power loss is simulated | Later index entries are rebuilt from the log at a start. This is a limit of the checks, not of a promise |

## Bugs

| Id | Caveat | Bug |
|---|---|---|
| L6 | Damaged markers and last entry | K7 |
| L7 | A rollback without a newer witness | K6 |
| L9 | Stock retries are stored twice | K1. That a one-way send has no acknowledgement is the sender's choice |
| L14 | Timers that were pending at a split | K8 |
| L16 | Duplicates without a crash | Acknowledgements that a commit or dead letter evicted. Delivery remains at least once |
| L17 | Blocked keys, or a predecessor's backlog, stop other keys | The bugs of splits. The limit of 8,192 blocked keys bounds a consumer's memory |
| L18 | Remoting order across a route change | K9. Asynchronous sends are reordered inside the client, and lite-pull consumers take no locks |
| L19 | gRPC FIFO consumers handle stale copies | K3. An unordered group is the user's choice |
| L23 | A restarted stock producer gets no checks | [The restarted producer](bugs/outside-remoting-restarted-producer-gets-no-checks.md). A Remoting decision is one-way |
| L26 to L29 | Late timers of stock consumers, and after a consumer's crash | K18 and K20 |
| L30 | Late timers after crashes at high rates | K21 |
| L33 | Timers and half messages fill the disk | K23 |
| L35, L36 | Latency targets are missed, and sends stall at high rates | K22. The targets are speed work |
| L38 | Another group's outage fills a topic's quota | K26. That a stopped consumer group does so is the default policy, which loses nothing |
| L39 | The migration's limits | K16 |

## Contradictions

| Id | Subject | Resolution |
|---|---|---|
| C1 | The timeout of `cluster stop` | The page was wrong: it is 60 s, which covers the drain |
| C2 | Deleting a group to resume sends | It works only if the topic has another subscription |
| C3 | `--republish` | K33 |
| C4 | `POMELO_*` variables | `cluster start` stores them, and its nodes read only the files |
| C5, C7 | The 5 s bound for stock clients, and after crashes | Bugs: K18 and K21 |
| C6 | One wrong clock and a Remoting delay | A bug: K2 |
| C8 | Retries that store a second copy | A bug of stock clients' sends: K1 |
| C9 | Ids after a restore | Both pages now name the one exception |
| C10 | Order and sends during growth | Bugs: K8 and K9. Keys are refused only while their group has no majority |
| C11 | Reused queue numbers | The pages now distinguish the three kinds of number |
| C12 | 89%, 90% or 93% of the disk | Both were true, in different states |
| C13 to C16 | Probes without a credential; fixed ports; the default output; series for each consumer group | The pages were wrong |
| C17 | The witness under systemd | The unit sets a directory of its own, which the page omitted |
| C18 | A due time in epoch seconds | Native clients are refused. RocketMQ clients get RocketMQ's behavior |
| C19 | The module table | Corrected |
| C20 | Formats that may change | They may, but earlier data and clients keep working |
