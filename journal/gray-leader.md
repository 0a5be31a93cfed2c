# A leader with a slow disk, or without clients

## Slow disk

Commits never needed the leader's disk, but apply did, and so did the sealing of the next entry. Handing over alone would have left
a second of slow sends at each hiccup, so the leader now applies ahead of its disk. Two things bound that: half the tail cache, and
the prepared part of the log. Without the second, a checkpoint could wait for a write that waits for the space that the checkpoint frees.

The handover rule took three attempts. Each was run in the simulator with all three disks limited alike, for 40 s.

| Rule | 100 operations/s | 40 operations/s |
|---|---|---|
| The leader needs four times as long as the same entry's commit, for 1 s; or one write takes 1 s | A transfer in 3 of 12 seeds | Transfers every few seconds, and late timers in 9 of 12 |
| The reference is the slowest recent commit; a node hands over once a minute, or after a write of 3 s | None in 25 | Late timers in 5 of 25, each after a transfer |
| As before, but no transfer for a write of 3 s unless something waits for it, while commits are slow | None in 25 | At most one transfer; late timers in 1 of 25 |

The wrong guess was that a relative measure cannot fire when all disks are equal: among slow disks, any two are often fast. The second
was that an unnecessary transfer is cheap. An election needs several writes in a row, and stopped commits for up to 5.5 s.

## Late timers with three saturated disks

The remaining late timers had nothing to do with the handover: 4 of 100 seeds had one, and two of those had no transfer of the broker's
leadership. A trace of the I/O calls showed that the broker's log got about a seventh of the 40 operations a second. Checkpoints, index
journals, witness files and the controller took the rest, so one commit needed up to 3 s, and a due timer can wait for two.

`LogWritePriority` now pauses the background executors of both replicas while a log write has waited for more than 100 ms. The table has the
longest acknowledgement in 40 s, over seeds 1 to 25 of `SlowDiskScenarioTest.backgroundWritesLeaveSaturatedDisksToTheLog`.

| Change | Longest acknowledgement, s |
|---|---|
| None | 2.9 to 7.7, and one late timer |
| The log writer syncs the marker too | 2.1 to 5.5 |
| Background I/O pauses | 1.5 to 2.3 |
| Both | 1.2 to 1.9 |

With the pause alone, no timer was late in 400 seeds of the original scenario.

## Unreachable for clients

| Option | Why not |
|---|---|
| The leader steps down when clients complain | One client behind a broken switch would depose it, and different clients may reach different nodes |
| Followers forward requests in peer messages | Sessions, check credits, leases and pushes belong to connections, so each would need a remote form. The leader would have to trust the follower's authorization |
| A tunnel to the leader's client port | That port may be what is blocked |
| **A tunnel to its peer port, with the client's credential** | Chosen. The leader sees an ordinary connection, so sequences keep the order as after any reconnection |

A silent connection does not prove a broken route: a large frame on a slow link is silent too, and would be sent again on each new
route forever. So a new connection on the present route gets a head start of 200 ms, and the route changes only if it loses.

The leader moves the connection from the replica thread to a network thread. With io_uring it then stopped responding, so there it stays.

A random seed then found the opposite direction: a consumer that a follower could reach, but that could not reach the follower. Its
stream's keep-alives arrived, and its credits did not, so a timer was 6.4 s late. A request now follows a stream's updates once a second.

## Measurements

`flash-sale` at 50,000/s on three 4-core virtual machines with two generators, and faults of 10 to 12 s from outside the machines.
No send failed, and no promise was violated. The latencies are the highest p99 of any second at one generator.

| Fault of the leader | Times | Acknowledgement |
|---|---|---|
| 100 IOPS | 2 | 868 ms; under 150 ms |
| 5 MiB/s | 2 | 258 ms; 154 ms |
| Cut off from the generators | 3 | 1,529, 1,496 and 1,510 ms |

`benchmarks/run` at 36,000/s on one 8-core virtual machine, three runs each, without a failed send:

| Case | Longest send | Longest delivery |
|---|---|---|
| `slow-leader-disk` | 358, 442, 446 ms | 836, 441, 587 ms |
| `unreachable-leader` | 1,592, 1,564, 1,714 ms | 1,643, 1,599, 1,777 ms |

## Open

RocketMQ clients and native clients of release 0.1 cannot use a relay.
