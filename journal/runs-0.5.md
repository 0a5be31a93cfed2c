# One group: 416b3305 against e4bba088

Three alternating pairs on an idle 32-core machine, with at most 0.4% stolen time. No run had a violation. Times are in ms. [24 groups](time-at-scale.md#release-050) have their own page.

| `benchmarks/run` | Figure | 416b3305 | e4bba088 |
|---|---|---|---|
| `timer-burst --drain-timeout=5s`, 20 GiB | Failed sends | 0; 0; 9,756,198 | 0; 0; 0 |
| | The worst window's acknowledgement p99; the limit is 40 | 96; 320; 7,873 | 20; 24; 24 |
| | Its delivery p99; the limit is 100 | 98; 378; 7,885 | 71; **132; 122** |
| | Acknowledgement p50 | 3.1; 4.1; 4.1 | **6.0; 7.0; 7.8** |
| | The latest timer | 1,939; 2,464; 1,548 | 2,042; 2,066; 2,148 |
| `check-back-storm` | The plain sends' worst window; the limit is 20 | 749; 176; 199 | 9; 8; 8 |
| | Acknowledgement p50 | 2.8; 2.6; 2.6 | 3.1; 3.1; 3.0 |
| | Segments a message | 2.2; 2.3; 2.3 | 1.5; 1.5; 1.5 |
| `flash-sale --duration=20s --drain-timeout=3s` | Acknowledgement p50, p99 | 2.3, 6.4; 2.6, 62; 2.5, 6.0 | 2.4, 6.6; 2.5, 6.2; 2.6, 6.3 |
| | Delivery p50 | 2.3; 2.6; 2.5 | **3.8; 3.8; 4.0** |
| | CPU, µs a message: nodes, event loops | 105, 62; 107, 64; 105, 64 | 95, 51; 95, 51; 96, 53 |

- **Most of the storm's gain is the generator's**, which now has four carrier threads instead of two. [The product's change alone](self-clocked-batching.md) left a worst window of 255 ms, and an earlier series of the final rule missed one window in three runs.
- `timer-burst` is within all limits in one run of three. Its median rose, presumably because [the scans of references](log-holes.md#what-stands-in-the-way) load the replica thread and so start the pacing.
  Its timers fit only because [their limit](bugs/broker-pending-size-lags.md) rose from 53% to 67% of the disk. Two earlier runs that lost 21% and 28% of their CPU time in the burst had violations, presumably late timers.

## At the limits

416b3305 against bba16377, in three alternating pairs on an idle 32-core machine. No run had a violation. Bodies have 256 B, except in `many-queues`.

| Case | Figure | 416b3305 | bba16377 |
|---|---|---|---|
| `flash-sale-overload`: 500,000/s for 20 s | Goodput, thousands a second | The run failed, with an unknown cause; 477; 429 | **400**; 462; **402** |
| | Failed sends | 0; 293,268 | 924,198; 0; 909,066 |
| | The latest timer, ms | 73; 178 | 169; 154; 287 |
| | The light client's worst p99, ms | 31; 39 | 48; 39; **209** |
| `flash-sale --rate=60000`, whose leader gets half of one core for 35 s | The worst window's p99, ms | 30; 26; 24 | 22; 38; 49 |
| `many-queues`: 300,000 queues at 29,200/s | The same | 11; 15; 28 | 9; 24; 38 |
| `benchmarks/replacement machine --rate=120000` | The same | 449; 325; 389 | 266; 266; 487 |
| | Rebuild, MiB/s | 216; 217; 225 | 213; 220; 206 |

Only the overload had failed sends. Its goodput may have fallen by about a tenth; two runs of 416b3305 do not settle that.
The slowed leader still carried its load, so this case does not reproduce [the late timers of a slow machine](time-at-scale.md#release-050).
