# Chaos runs on real processes

The simulator replaces sockets, threads, signals and process start-up, so it cannot show a bug in them, or
how long a real client waits after a fault. [`bench chaos`](../docs/contributors/testing.md#chaos-runs) covers that. All figures are
single runs on the 32-core machine while other builds and tests used it (load average 27 to 97).

## Faults that the generator cannot see

An external tool knows the end of an outage only after the late timers have arrived, so a verdict at
arrival, which the checker used to give, races with the declaration.

| Option | Verdict |
|---|---|
| Infer outages from failed sends | Unsound: a broker that hangs would excuse itself |
| Declare the start in advance, and the end later | A lost end excuses the rest of the run |
| Keep every late timer until the report | Memory grows with the rate |
| Closed intervals at any time; late timers in 100 ms buckets of due time | Chosen. A bucket is withdrawn only if its first and last timer are both excused, so rounding never excuses too much |

With all nodes down for 33 s at 10,000/s, the count rose to 47,588 violations and returned to 0 when the
line was appended 10 s later. Delivering those timers took 3 s after the restart.

The open-loop generator also sent a whole outage's schedule as one burst afterwards. It now abandons a step
that has waited for the send timeout, which limits the burst to 10 s of traffic.

## Mechanisms

| Need | Chosen | Rejected |
|---|---|---|
| Partitions without privileges | Nodes listen on 127.0.0.2, and relays take the same ports on 127.0.0.1. The peer's HELLO names the source, which gives one-way partitions | iptables needs root. Fault hooks in the node would test other code than users run |
| Client crashes and pauses | A wrapper of the client's runtime. A pause blocks in its clock. A crash closes its sockets and speeds up its clock, so blocked callers return with the client's own refused or unknown outcome, which is then checked | Child processes need a synchronous call to the checker for each delivery. `close()` commits and leaves, which a crash does not |
| No stopped process left behind | A shell sends SIGSTOP, and SIGCONT when its input ends. After SIGINT, SIGTERM or SIGKILL during a pause, no node remained | A `finally` block does not run after SIGKILL |

Time to resume is the longest latency of the calls that a fault interrupts. The longest gap between any two
acknowledgements would miss one stuck client, and one stuck group among several.

## Results

Seeds 1 to 7 of the default schedule (1 to 3 groups; one run on 2 cores) and seven runs of custom schedules
injected 156 faults, with no violation and no failed recovery. `storage verify` ran, and passed, in ten of the
14 runs. They found three availability defects. Each has a regression test that fails without its fix.

| Defect | Before | Fix | After |
|---|---|---|---|
| When the leader was isolated, both followers closed their streams after 1 s. Consumers then waited 700 ms for the silent leader, while a follower was serving again | Deliveries resumed 813 ms after sends, at 2,083 ms | Without a stream, ask the next replica after 100 ms | At most 5 ms after sends, in 5 faults |
| A leader that could send but not receive kept its followers from campaigning until it stepped down, and they then waited a whole election timeout | 2,176 and 2,545 ms | The message `STEPPED_DOWN` | 1,400 to 1,768 ms in 5 faults; 2,463 ms with everything on 2 shared cores |
| A follower counted as healthy until a lag sample was 800 ms overdue, so a restarted one took streams from a working replica while it was still catching up | After 6 of 8 restarts at 29,200/s, the slowest delivery exceeded that of the kill itself; the worst was 1,326 ms | A new stream needs a sample that was applied within 250 ms | After 1 of 8 at 23,000/s, with 625 ms |

## A 2.4 s acknowledgement after a 0.2 s election

The guess was a timeout or a backoff in the client. Timestamps in each of the 50 producers' retry paths showed none:

| Seconds after SIGKILL | 10 cores, 23,000/s, 10 kills | 4 cores, 12,000/s, 5 kills |
|---|---|---|
| Clients see the connection close | 0.07 to 0.14 | 0.08 to 0.16 |
| A new leader is elected | 0.14 to 0.20 | 0.17 to 0.33 |
| The last producer has an acknowledgement | 0.30 to 0.48 | 0.43 to 0.76 |
| The slowest interrupted call returns | 0.35 to 0.55 | 0.52 to 1.26 |

In the 4-core run, `send_ack_ms` nevertheless reached 3.4 s. It counts from the scheduled time, so it includes
the backlog of a machine that has little CPU to spare, which the restarting node also needs.

Not solved: 3 of 29 plain leader kills on 10 or more cores took 1.5 to 2.0 s, and one graceful stop 1.4 s, all at a
load average of 70 or more. They were not traced. The 0.1 to 0.55 s between the election and the first
acknowledgements grows when CPU is scarce. A likely cause, not measured, is that a follower's JVM has not
compiled the leader's code.

## Injected defects

| Defect | Result |
|---|---|
| The producer reports a send as refused after a lost connection | `REFUSED_BUT_DELIVERED` at the first `restart-producers` |
| Handler threads do not check the lease | Not detected in 8 pauses. The checker does not know which member a handler belongs to, so a stale call looks like a legal redelivery |
