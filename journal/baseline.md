# Baseline

The tag `baseline` is commit eb21892. Later versions are measured against it, alternately on one machine, with the commands in
[docs/performance.md](../docs/contributors/performance.md).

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

## The tuned code against the baseline

The two versions ran alternately, in the order of the rows, on a second 32-core virtual machine (AMD EPYC; a new instance for each
rate). Each run had a new cluster and its own commit's generator, so the difference includes the generator's improvements.

```sh
bin/pomelo cluster start --directory data/c --base-port 7600 --pin-cpus 4 --disk-budget 16GiB --memory-budget 4GiB
taskset -c 12-31 bin/pomelo bench run flash-sale --rate RATE --warm-up 22s --duration 20s --drain-timeout 4s \
  --ledger-directory data --report report.json
```

Latencies are in milliseconds, and each p99 is that of the worse 10 s window. Steal time is how long the 32 virtual CPUs together
waited for the host during the run's 61 to 81 s.

| Offered/s | Commit | Acknowledged/s | Acknowledgement p50 | p99 | Delivery p99 | Failed sends | Violations | Within limits | Steal time, s |
|---|---|---|---|---|---|---|---|---|---|
| 130,000 | `baseline` | 129,643 | 17.7 | 90.8 | 101 | 0 | 0 | No | 1 |
| 130,000 | 602d2da | 129,709 | 4.2 | 13.5 | 16.2 | 0 | 0 | Yes | 8 |
| 130,000 | `baseline` | 129,704 | 11.0 | 44.5 | 55.5 | 0 | 0 | No | 5 |
| 130,000 | 602d2da | 129,757 | 5.0 | 15.5 | 19.8 | 0 | 0 | Yes | 8 |
| 130,000 | `baseline` | 131,509 | 301 | 839 | 849 | 0 | 0 | No | 443 |
| 130,000 | 602d2da | 129,706 | 4.8 | 16.2 | 21.2 | 0 | 0 | Yes | 2 |
| 200,000 | `baseline` | 135,764 | 10,060 | 10,117 | 10,158 | 3,600,260 | 0 | No | 310 |
| 200,000 | 314eca3 | 137,047 | 7,528 | 9,814 | 10,625 | 1,391,790 | 0 | No | 50 |
| 200,000 | `baseline` | 158,662 | 4,960 | 5,976 | 33,915 | 381,351 | 1,046,402 `LATE` | No | 6 |
| 200,000 | 314eca3 | 123,030 | 7,692 | 10,191 | 10,486 | 1,664,722 | 0 | No | 275 |
| 200,000 | `baseline` | 82,101 | 10,101 | 10,191 | 10,240 | 4,613,804 | 0 | No | 591 |
| 200,000 | 314eca3 | 180,745 | 8,634 | 9,535 | 10,428 | 1,281,297 | 348 `LATE` | No | 91 |

At 130,000/s, the tuned code's acknowledgement p99 is 6.7 and 2.9 times lower in the two pairs with little steal time.

At 200,000/s, both versions were overloaded in every run, and nearly all of the p99 was schedule delay. The host was contended,
but 50 s is only 2% of a run's CPU capacity, so steal time may not be the whole cause. No run was profiled, and 130,000/s was not
repeated on that instance. These runs therefore do not distinguish a slower host from a regression.

[peers.md](peers.md#side-by-side) has the `plain` runs and the disk's roofline from the same instances.
