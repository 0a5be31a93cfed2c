# What the fixes of 0.3.0 cost

Each comparison alternated 5a480dc3 (0.2.0) and a later commit three times, on an otherwise idle machine with 32 cores. A cell lists the runs in their order.
No run had a failed send or a violation.

## The final code, 3f1fc800

| Case | Figure | 0.2.0 | With the fixes |
|---|---|---|---|
| `flash-sale --rate=29200 --warm-up=24s --duration=20s` | Disk writes, MiB/s | 199, 200, 200 | 209, 209, 214 |
| | Node CPU, µs a message | 41.5, 41.9, 46.8 | 49.7, 52.0, 42.2 |
| | Acknowledgement p99, ms | 17.3, 15.1, 15.6 | 17.2, 16.2, 15.8 |
| `check-back-storm` | Disk writes, MiB/s | 76, 76, 77 | 119, 119, 119 |
| | Node CPU, µs a message | 21.2, 22.6, 22.5 | 23.5, 25.0, 24.1 |
| | Acknowledgement p99, ms | 16.1, 16.2, 16.5 | 16.9, 17.1, 16.5 |
| | Within the latency limits | Yes, yes, yes | Yes, **no**, yes |
| `kill-leader --rate=29200` | Disk writes, MiB/s | 132, 132, 134 | 200, 199, 199 |
| | Node CPU, µs a message | 106.4, 107.3, 122.4 | 117.2, 113.9, 122.3 |
| | Time until sends resume, ms | 481, 461, 494 | 515, 476, 541 |
| `timer-burst --preload-time=60s --duration=40s` | Timers in the burst, millions | 2.31, 2.37, 2.08 | 2.54, 2.21, 1.95 |
| | Latest timer, ms | 1,303, 1,368, 1,117 | 1,554, 1,210, 994 |
| | Node CPU, µs a message | 65.1, 66.9, 62.8 | 77.8, 63.8, 60.3 |
| | Acknowledgement p99, ms | 16.7, 16.2, 16.5 | 17.8, 15.9, 16.2 |

The host stole at most 0.1% of the CPU time. No run of `kill-leader` or `timer-burst` was within the latency limits, on either commit. The shortened preload stored fewer than the required 3 million timers for the burst.

## Earlier commits

| Case, commit | Figure | 0.2.0 | With the fixes |
|---|---|---|---|
| `check-back-storm`, 276302ac | Disk writes, MiB/s | 76, 77, 77 | 119, 119, 119 |
| | Node CPU, µs a message | 22.4, 22.3, 21.7 | 23.1, 26.2, 22.6 |
| | Acknowledgement p99, ms | 16.2, 16.5, 16.3 | 16.3, 17.2, 17.1 |
| `flash-sale --rate=29200 --warm-up=24s --duration=20s`, 8cf79d23 | Disk writes, MiB/s | 119, 199, 199 | 202, 207, 208 |
| | Node CPU, µs a message | 65.0, 48.4, 42.5 | 66.2, 42.1, 46.1 |
| | Acknowledgement p99, ms | 2,466, 16.5, 15.6 | 55.6, 15.5, 16.3 |
| `kill-leader --rate=29200`, 8cf79d23 | Disk writes, MiB/s | 112, 135, 132 | 187, 197, 197 |
| | Node CPU, µs a message | 120.5, 103.2, 107.1 | 132.7, 108.4, 121.0 |
| | Time until sends resume, ms | 942, 449, 523 | 2,768, 529, 521 |
| `timer-burst --preload-time=60s --duration=40s`, 44350582 | Timers in the burst, millions | 2.47, 2.60, 2.67 | 2.86, 2.97, 2.55 |
| | Latest timer, ms | 1,467, 1,666, 1,662 | 2,051, 2,074, 1,525 |
| | Leader CPU, µs a message | 30.6, 29.3, 30.7 | 51.4, 45.2, 33.9 |
| | Acknowledgement p99, ms | 16.9, 18.0, 17.2 | 22.4, 19.7, 16.8 |

In the first pair of `flash-sale` and of `kill-leader`, the host stole 11 to 33% of the CPU time. In the others, it stole at most 0.3%. The added writes are probably the erasure of recycled segments.
