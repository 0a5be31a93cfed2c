# Relating the attempts of a stock send

## Problem

A stock client repeats a send through another node, and a recall handle names only the last attempt. Release 0.3.0 told a retry from a second send of the
same object by a quorum protocol in the nodes' memory, with 32,768 reports and windows of 2 ms, 10 s and 30 s. Its limit was predicted at 13,000 sends a second.

That was reproduced first, on two groups of real processes with 256 MiB budgets on 4 cores. One connection sent timers to group 0. Ten times at each rate, a timer
was stored as by a node that dies before its acknowledgement, repeated 10 ms later, and recalled. Every recall reported success.

| Timers acknowledged a second | 4,988 | 10,018 | 16,018 | 19,753 |
|---|---|---|---|---|
| Copies that outlived their recall, of 10 | 0 | 0 | 10 | 10 |

## Invariant

Apply decides every relation between attempts. A node acknowledges a timer or half message only after its group has logged that, so an attempt without that
entry is unknown to every client, and may be cancelled or rolled back. An attempt with it is never touched on behalf of another. A doubt stores a duplicate,
and is never reported as a success or a refusal.

- `TimerAttempts` has the timers whose acknowledgement is not known to have arrived, with its transition table. Two answered probes remove a row.
- `RecallFences` refuses earlier attempts that arrive after a recall.
- `UnacknowledgedHalves` suppresses checks, and rolls back after 3 s.
- An eviction raises a mark for its sender. Behind the mark, a recall is incomplete and an attempt needs a probe.

| It meets | Result | Test |
|---|---|---|
| A failover | All state is replicated, and reports and recalls are idempotent | Seeds; restarts in `AttemptTrackingTest` |
| A split or move | A recall asks every group with a range of the key, and those that a group with newer metadata names. Rows carry a topic and a routing hash | Seeds with `--growth` |
| A reset | None: no row concerns consumers | |
| An open transaction | An unacknowledged half message blocks its key for at most 3 s after a leader has applied it | `halfMessageIsRolledBackOnlyIfItIsNeverAcknowledged` |
| A pending timer | A copy that has fired fails the recall | Seeds |
| A topic's deletion | Rows stay until their eviction; the recall fails at its own timer | |
| A restore or promotion | The lost history may have acknowledged anything, so all rows count as acknowledged, and no half message expires | `restoreMakesEveryAttemptPossiblyAcknowledged` |
| A full disk | Reports and recalls are not sends, so they continue | Seeds |
| Mixed versions | A group of version 3 gets the old attempt, without an assignable call id. A recall that may have a copy fails. A retry without tracking stops the expiry of the half message that it shares | `halfMessageThatAnUntrackedRetrySharesDoesNotExpire`; seeds with an upgrade |
| Each kind of client | A generated gRPC id needs no report for a timer. A client that answers no probe makes only its own recalls uncertain | `ClientKind`; `clientThatConfirmsNothingMakesOnlyItsOwnRecallsIncomplete` |

## Options

| Option | Result |
|---|---|
| Deduplicate by id and content | Drops acknowledged sends of a reused object |
| Route a timer without a key by its fingerprint, so that a recall needs one group | Breaks selectors, and fails sends during one group's outage. Instead such a recall asks all groups of the topic, and fails while one is down |
| Ask other groups only if the attempt looks repeated | An asynchronous retry does not |
| Let a Remoting retry share the first transaction | Needs proof that no other call has it. A rollback of the unacknowledged one needs none, and also covers other groups and Node.js |
| Fire only timers whose client answered a probe | Clients that answer none could send no timer |
| Order attempts by born time | Equal for asynchronous retries and for two sends in a millisecond. The request id rises in both cases, and needs no clock |

## Wrong guesses

- The fingerprint first covered the properties. `sendKernelImpl` runs the send hooks for each attempt, and a tracing hook changes them. It now covers the sender, topic, id, order key and body.
- A ping's answer before the deadline was to show a gRPC receipt. A delayed first request of a connection has no known age, so `ResetCounter` looks for the client's cancellation instead.
- `CrossGroupRetryTest` repeats a send whose response the transport has read, as happens behind a proxy, and failed. A recall now also looks up the generated call id.
- Rows over 10 minutes older by due time were ignored. In seed 49 of that build, a node's median clock lagged a skip of time, and a recalled copy arrived. The born time must now agree.
- An overtaken attempt was to fail no other send. A pipelined successor then [passed it](peers-0.4.md#pipelined-sends-were-reordered).

## Results and cost

- `StockClientScenarioTest` has 45,000 acknowledged timers and half messages a second of virtual time in one group, and no copy arrives.
- On real processes, as above, 0 of 10 copies survived at 10,039, 12,179 and 14,897 a second. The 4 shared cores reached no higher rate, so 40,000 is not shown there.
- The second commit costs throughput where a node's request buffer limits the sends in flight. With 256 MiB budgets, one connection to one node reached 9,300 to 10,600 timers a second, against 15,000 to 19,500 before.
  These are single runs on a busy machine. The adapter's thread was half idle, so the limit is probably the latency; that was not confirmed.
- A Remoting timer logs 28 bytes of identity and two reports of 9 bytes. A gRPC half message now has the second commit too.
