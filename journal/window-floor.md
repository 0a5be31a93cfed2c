# The floor of the admission windows

**Problem.** After all leaders of [24 groups](time-at-scale.md) were killed, the median send took seconds, although the elections ended within 100 ms. I expected cold code or reconnecting clients.
The new leaders' stage metrics showed *admission* instead: 58 to 220 ms of an acknowledgement of 70 to 260 ms, while their replica threads ran a third of the time.

**Cause.** The [commit window](admission.md) is the recent throughput times a target latency, and was at least 256 KiB, or 310 small messages. A new leader has no recent throughput. And where a commit takes
30 to 60 ms, because the host withholds the processors or the only follower is slow, the target is about the mean latency. The window then neither shrinks nor grows, so the group never catches up.
An order's events are 200 ms apart, so a latency near that accumulates along each order.

| Option | Verdict |
|---|---|
| A higher gain, or the highest throughput of any round trip | Not built. It also lengthens the queue under a true overload, where the light client has 5 ms to spare in the simulator |
| Probe upward, and keep a larger window if the latency stays | Not built. Stalls make the comparison too noisy for one round trip, and several take seconds |
| Ignore the window while the replica thread is idle | Rejected: a slow disk or network also leaves it idle, and only the slope of the latency tells that from a stall |
| An allowance at the start of a term | Rejected: it covers only the first second |
| **A floor of 1/1024 of `memory-budget`, from 256 KiB to 4 MiB** | Chosen. 4 MiB is 30 ms of the slowest machines that were measured: one core, or a disk of 120 MiB/s |

Memory is only a proxy for speed. The simulator's overloaded nodes are 70 times slower and have 256 MiB, so they keep the old floor, **and the overload scenarios do not cover the new one**.
The backlog window has the same floor, because it also counts what is not committed yet.

**Gain by itself.** One run each of `three-failures.yaml` on the same 24 groups, with a floor of 8 MiB for the backlog window. Times are in ms.

| | 256 KiB | 4 MiB |
|---|---|---|
| The ten seconds after the kills: the median generator's p50; p99 | 2,520; 7,248 | 70; 2,561 |
| Sends acknowledged in the second second after the kills, of 660,000 | 332,000 | 627,000 |
| Mean admission 14 to 38 s after the kills: median leader; slowest | 50; 190 | 0; 1 |

Both runs failed millions of sends for [other reasons](time-at-scale.md).

**Cost**, by calculation. A node that commits less than 140 MiB of cost a second queues more than 30 ms under overload. A RocketMQ consumer that limits its group can be 4 MiB behind, instead of 150 ms.
