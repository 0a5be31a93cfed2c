# Baseline

The tag `baseline` is commit eb21892. Later versions are measured against it, alternately on one machine, with the commands in
[docs/performance.md](../docs/performance.md).

Most figures were taken on slightly earlier commits. The changes since then are fixes to recovery, compaction and leader
replacement; on the normal write path they add only a second copy of the sync marker within the same block.

| Workload | Queues | Messages/s | Seconds | Acknowledgement p50, ms | Worst window's p99, ms | Worst delivery p99, ms | Within limits | Commit | Note |
|---|---|---|---|---|---|---|---|---|---|
| `flash-sale` | 30,000 | 29,200 | 300 | 1.6 | 12.1 | 13.6 | Yes | 4bd11be |  |
| `flash-sale` | 30,000 | 60,000 | 300 | 2.4 | 56.3 | 56.3 | No, in 3 of 30 windows | 6eb052b | Schedule delay up to 65 ms |
| `flash-sale` | 30,000 | 80,000 | 20 | 2.6 | 14.8 | 17.4 | Yes | 4bd11be |  |
| `flash-sale` | 30,000 | 90,000 | 300 | 11.4 | 525.8 | 553.0 | No, in 30 of 30 windows | 4bd11be | 3.2 cores of steal time in one sample; builds on four cores |
| `flash-sale` | 30,000 | 130,000 | 20 | 4.6 | 24.9 | 29.6 | No, in 2 of 2 windows | 4bd11be |  |
| `order-pipeline` | 128 | 40,000 (5,716 orders/s) | 300 | 1.8 | 21.0 | 19.2 | No, in 1 of 30 windows | 6eb052b |  |
| `order-pipeline` | 128 | 70,000 (10,026 orders/s) | 10 | 15.4 | 48.4 | 52.3 | No, in 1 of 1 windows | 4bd11be | Builds on four cores |
| `order-pipeline` | 128 | 110,000 (15,696 orders/s) | 10 | 58.1 | 143.4 | 151.8 | No, in 1 of 1 windows | 4bd11be | Builds on four cores |
| `plain` | 30,000 | 120,000 | 300 | 2.1 | 345.1 | 345.1 | No, in 13 of 30 windows | 6eb052b | Schedule delay up to 372 ms; a build in the last minute |
| `plain` | 30,000 | 150,000 | 10 | 4.2 | 295.9 | 296.2 | No, in 1 of 1 windows | 4bd11be | Schedule delay up to 332 ms |
| `plain` | 30,000 | 300,000 | 10 | 11.2 | 33.1 | 39.0 | No, in 1 of 1 windows | 4bd11be |  |
| `plain` | 30,000 | 450,000 | 10 | 23.4 | 369.2 | 410.4 | No, in 1 of 1 windows | 4bd11be |  |

No run had a failed send or a violation. Short runs overstate the limit: 80,000/s passed for 20 s, and 60,000/s then missed over five
minutes. The host's other tenants also move the result. `--find-max-rate` was not run at full length.

## What to look at first

- The generator falls behind its schedule at times: for up to 65 ms in `flash-sale`, and about every 12 s in `plain`, for up to
  372 ms. The cause is not known. Until it is, these pauses decide the five-minute figures.
- The generator uses more CPU than the three nodes together; [tail-latency.md](tail-latency.md) has the profile.
- A consumer backlog drains slowly. On separate machines, 190,000 messages of lag took about 25 s after the load had stopped.
