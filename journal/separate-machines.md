# Faults on separate machines

Three 4-core nodes with 8 GiB data disks and one 8-core generator, on a tunnelled network. The load is `flash-sale` at 8,000
messages/s on 30,000 queues. A power loss discards unsynced writes. Other faults last 3 to 6 s: an isolated node (also one-way), a
pause, a disk capped at 20 operations a second, a full disk, and a clock step of 10 minutes in either direction. Only the time from
a power loss of all three nodes to the next leader excuses a late timer.

| Run | Commit | Clocks | Faults | Result |
|---|---|---|---|---|
| 1 | 13f7867 | As booted | About 48 | No violation and no failed send in 4.5 million messages |
| 2 | 1d8e3be | As booted | Stopped after 27 | 1,428 early timer deliveries |
| 3 | 1d8e3be | Set once, at the start | Stopped after 46 | 2,526 early timer deliveries |
| 4 | 6eb052b; eb21892 on the replaced machine | Corrected every 2 s | 105 | No violation and no failed send in 9.1 million messages |

Run 4 lasted 19 minutes. It had seven power losses of all nodes, eight of the leader alone, and one replaced machine, which was a
follower again 12 s after its start. The slowest acknowledgement took 6.4 s. `storage verify` passed on all three nodes afterwards,
but by then the generator had deleted its topics, so it checked about 235 MB of files a node and no index entry. Next time, stop the
nodes before the clean-up.

## Early timers

All early deliveries fell in the 3 s of a forward clock step, and those in the reports were 1 to 3 ms early. With one clock far ahead,
the majority time is the later of the other two. In run 2, one of those was 10 ms ahead of the generator's, so two clocks were wrong.

The guess that this was an offset from boot was wrong: in run 3 the same node gained 11 ms in ten minutes. These machines have no
time service. Run 4 corrects each node toward the generator's clock every 2 s, leaving the injected steps in place. The checker still
allows no tolerance.
