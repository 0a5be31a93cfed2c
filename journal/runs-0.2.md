# Release 0.2 against 0.1

## Second series

`42b14f0d` ("New") against `fe53309` (0.1). **It shows no target as met, and the new commit held the limits only at 29,200/s.** Every run is listed.

- **At 130,000/s of 1 KiB and at 300,000 to 400,000/s of 256 B, the new commit has unexplained stalls without steal.** It carries the rate
  with a p50 of 10 to 14 ms, but 11 of 13 windows have a p99 of 126 to 1,445 ms. At 300,000/s without steal, its p99 was 272 ms and 0.1's
  was 58 and 17 ms, although 0.1 wrote 60% more. A regression is not ruled out.
- T16 saturated at 448,000/s and T1 at 161,000/s, with 518 and 570 MiB/s written and at most 1.5 of a node's 4 cores in use. Some hosts limit
  a disk to about 500 MiB/s after a burst, which would fit. This disk's rate was **not measured**, so the cause is not established.
- At 29,200/s, node CPU time fell from 133 to 134 µs to 51 µs in the new commit's only round without steal, and was 39 µs after a warm-up of
  60 s (target: 30). The loops fell to a quarter (target: a third), and the p50 rose from 2 to 8 ms. At 130,000/s, the nodes used 20 µs (target: 13).
- The new commit's alternating cases in round 2, and all of its round 3, had 10% to 37% steal. Only round 1 is a fair pair.

The machine was a new AMD EPYC virtual machine with 32 cores, 125 GiB, Linux 6.18 and one ext4 disk. [Method](#method) describes the layout and the units.

```sh
# Both commits, in each of three rounds:
benchmarks/run flash-sale --warm-up=24s --duration=10s --drain-timeout=2s --rate=29200
benchmarks/run flash-sale --warm-up=24s --duration=10s --drain-timeout=2s --body-size=256B --rate=300000
# The new commit, once each, after those:
run_flash_sale() { benchmarks/run flash-sale --drain-timeout=3s "$@"; }
run_flash_sale --warm-up=30s --duration=300s --body-size=256B --rate=500000
run_flash_sale --warm-up=30s --duration=60s --body-size=256B --rate=400000
run_flash_sale --warm-up=30s --duration=60s --rate=130000
run_flash_sale --warm-up=60s --duration=90s --rate=29200
run_flash_sale --warm-up=30s --duration=60s --rate=200000
DISK_BUDGET=4GiB benchmarks/disaster-recovery --rate 50000
run_flash_sale --warm-up=30s --duration=20s --clients=1000 --members=64
run_flash_sale --warm-up=30s --duration=20s --clients=1000 --members=64 --rate=130000
benchmarks/run plain --rate=500000 --queues=30000 --duration=20s --drain-timeout=3s
```

T17 at 256 B, T5 and `benchmarks/disk-rate` were skipped for lack of time. "Worst" is the highest acknowledgement p99 of a 10 s window, and "Outside"
counts the windows above a latency limit. Failed sends include the warm-up. A rate above the offered one includes a backlog from the warm-up.

| Case | Commit | Round | Messages/s | Ack p50 / p99 / p99.9 | Worst | Outside | Delivery p99 | Failed sends | Node CPU | Generator | Loops | Steal, % | Disk | Within limits |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 29,200/s | 0.1 | 1 | 29,035 | 2.1 / 25.4 / 34.7 | 25.4 | 1 of 1 | 28.2 | 0 | 133.5 | 220.3 | 87.8 | 0.1 | 240 | No |
| | 0.1 | 2 | 29,039 | 1.98 / 7.1 / 11.6 | 7.1 | 0 of 1 | 7.6 | 0 | 133.9 | 217.5 | 89.0 | 0.1 | 242 | Yes |
| | 0.1 | 3 | 29,036 | 2.2 / 7.2 / 10.9 | 7.2 | 0 of 1 | 8.0 | 0 | 132.9 | 225.1 | 89.5 | 0.8 | 240 | Yes |
| | New | 1 | 29,042 | 8.2 / 19.0 / 29.6 | 19.0 | 0 of 1 | 29.3 | 0 | 51.0 | 45.5 | 21.6 | 0.0 | 207 | Yes |
| | New | 2 | 29,026 | 10.1 / 27.2 / 36.7 | 27.2 | 1 of 1 | 35.8 | 0 | 80.1 | 74.4 | 39.5 | 10.2 | 215 | No |
| | New | 3 | 23,999 | 7,762 / 9,732 / 9,806 | 9,732 | 1 of 1 | 9,724 | 102,652 | 86.9 | 70.6 | 31.8 | 26.6 | 88 | No |
| 300,000/s of 256 B | 0.1 | 1 | 298,471 | 19.4 / 58.3 / 69.8 | 58.3 | 1 of 1 | 67.7 | 0 | 12.8 | 44.9 | 8.9 | 0.1 | 611 | No |
| | 0.1 | 2 | 298,224 | 5.7 / 16.8 / 28.3 | 16.8 | 0 of 1 | 31.5 | 0 | 16.4 | 50.9 | 12.2 | 0.1 | 635 | Yes |
| | 0.1 | 3 | 294,964 | 5,296 / 5,784 / 5,833 | 5,784 | 1 of 1 | 11,600 | 904,377 | 14.5 | 46.2 | 7.5 | 19.8 | 594 | No; 11,382 `LATE` violations |
| | New | 1 | 299,826 | 13.9 / 272 / 296 | 272 | 1 of 1 | 277 | 0 | 12.0 | 26.3 | 7.4 | 0.2 | 384 | No |
| | New | 2 | 281,740 | 29.0 / 1,040 / 1,139 | 1,040 | 1 of 1 | 1,042 | 0 | 13.4 | 29.8 | 8.5 | 16.7 | 391 | No |
| | New | 3 | 330,927 | 8,692 / 9,110 / 9,150 | 9,110 | 1 of 1 | 9,110 | 2,420,073 | 13.7 | 29.1 | 8.2 | 24.0 | 374 | No |
| T16, 300 s | New | 1 | 447,526 | 8,995 / 10,035 / 10,052 | 10,060 | 30 of 30 | 10,043 | 15,018,680 | 8.5 | 24.4 | 6.6 | 0.1 | 518 | No |
| 400,000/s of 256 B | New | 1 | 406,517 | 9.5 / 1,236 / 1,487 | 1,445 | 5 of 6 | 1,232 | 0 | 9.1 | 23.5 | 6.5 | 0.1 | 504 | No |
| 130,000/s | New | 2 | 130,411 | 11.2 / 428 / 526 | 502 | 5 of 6 | 423 | 0 | 19.9 | 32.2 | 11.8 | 0.0 | 470 | No |
| 29,200/s, 90 s | New | 2 | 29,220 | 8.8 / 15.2 / 19.7 | 16.3 | 0 of 9 | 28.1 | 0 | 39.4 | 45.3 | 21.0 | 0.1 | 113 | Yes |
| T1, 60 s | New | 2 | 161,444 | 8,241 / 10,166 / 10,232 | 10,215 | 6 of 6 | 10,166 | 3,981,119 | 20.4 | 32.6 | 10.5 | 1.4 | 570 | No |
| Backups, unpinned | New | 2 | 49,941 | 8.7 / 62.0 / 113 | 92.9 | 4 of 7 | 62.8 | 0 | | | | | | No |
| Fleet, 29,200/s | New | 3 | 10,495 | 10,166 / 16,876 / 20,169 | 17,007 | 2 of 2 | 16,876 | 449,898 | 187.8 | 212.6 | 136.7 | 36.6 | 55 | No |
| T17, 1 KiB | New | 3 | 7,084 | 10,158 / 17,416 / 19,841 | 17,957 | 2 of 2 | 17,383 | 6,018,272 | 319.2 | 322.8 | 198.0 | 37.2 | 51 | No |
| T2 | New | 3 | 318,853 | 10,576 / 12,018 / 12,091 | 12,042 | 2 of 2 | 12,018 | 6,294,736 | 11.8 | 14.5 | 4.5 | 12.9 | 564 | No |

No run of the new commit had a violation.

| Case | Ack p99 by window | Log sync mean | Log sync p99, at most |
|---|---|---|---|
| T16 | 4,039 in the first, then 5,968 to 10,060 | 2.52 | 15 |
| 400,000/s of 256 B | 734, 210, 972, 1,445, 11, 153 | 1.28 | 15 |
| 130,000/s | 442, 189, 502, 362, 16, 126 | 1.96 | 20 |
| T1 | 8,757 in the first, then 10,019 to 10,215 | 7.23 | 50 |
| Backups | 15, 21, 25, 17, 91, 93, 17 | | |

The first backup began 16 s into the measurement and copied 3.8 GB in 39 s. The second began at 57 s and copied 497 MB in 6.2 s. Two windows exceeded
the doubled limit of 40 ms. That script does not sample steal. The promotion took 11 s and the restore 113 s, and all checks of their data passed.
These commands lacked the optimizing compiler, which `c496c006` gave them. A timeout of 290 s ended the script after its last check, so the three
idle restored nodes may have been running during round 3.

## First series

All remaining sections describe this series.

**These are short runs, with 6 to 15 s of measurement (about 75 s through a crash), not the five minutes that the targets ask for.**
"Within limits" below covers one or two 10 s windows. Every run is listed.

## Method

Each series had a new 32-core AMD EPYC virtual machine with 128 GiB and nothing else running. Three nodes with four pinned cores each
shared one disk, and the generator had the other 20 cores. Each case had a new cluster. The commits alternated in three rounds, 0.1
(`fe53309`) first, and each used its own generator and client. The newer commit's `benchmarks/` directory was copied into 0.1's checkout.

The host had other tenants. **Compare only runs with little steal time**: steal raises latency, which enlarges batches and so lowers the
CPU time per message. The disk's roofline was not measured; the tables show what was written.

CPU times are µs per message, and latencies are ms. "Loops" is the client library's event loops, a part of "Generator". "Segments" is TCP
segments per message, and "Disk" is MiB/s written. No run had a failed send or a violation unless its row says so.

## Result

From the final series: 0.1's two rounds without steal, and all three rounds of 0.2.

| Case | Node CPU, 0.1 | 0.2 | Target | Loops, 0.2 over 0.1 (target 1/3) | Ack p50, 0.1 | 0.2 | Within limits, 0.1 | 0.2 |
|---|---|---|---|---|---|---|---|---|
| 29,200/s | 131 to 135 | 49 to 50 | 30 | 0.30 | 1.9 to 2.1 | 7.5 to 7.7 | 2 of 2 | 3 of 3 |
| The same from a fleet | 162 to 167 | 77 to 85 | 50 | 0.52 | 2.3 | 6.4 to 6.8 | 2 of 2 | 3 of 3 |
| 130,000/s | 35 | 22 to 24 | 13 | 0.57 | 4.5 to 4.7 | 11.2 to 12.6 | 2 of 2 | 2 of 3 |
| 250,000/s of 256 B | 19 | 12 to 13 | | 0.66 | 4.4 to 4.7 | 11.3 to 11.5 | 2 of 2 | 2 of 3 |

- Node CPU fell by 63%, 52%, 34% and 35%, and reached none of its targets.
- **Latency rose.** At 130,000/s and 250,000/s, the acknowledgement's p99 went from 13 to 15 ms to 18 to 20 ms, beside a limit of 20.
  0.2 missed that limit in two runs without steal, and 0.1 in none. The p99 of 46.9 ms in one of them is unexplained.
- The highest rate within limits was not shown to rise. Both commits missed the limits at 300,000/s, so 500,000/s was not tried. Nodes of 0.2
  used at most 1.5 of their 4 cores there, which suggests that [pacing](pacing.md), not CPU, sets the p99. No run tested that.
- Whether 32 closed-loop senders lose at most 5% is undecided. The pairs without steal differ by -5.5% and +1.7%, 0.1's own rounds by 10%,
  and 0.2's worst round was 15% below the mean of those.
- The generator of 0.2 starts its steps in ticks, which can enlarge batches. These runs do not separate that from the library's gain.

## Final series: `00ca0003`

```sh
benchmarks/run one-sender --clients=32 --callers=32 --warm-up=8s --duration=6s
for options in --rate=29200 "--clients=1000 --members=64" "--body-size=256B --rate=250000" --rate=130000; do
  benchmarks/run flash-sale $options --warm-up=24s --duration=10s --drain-timeout=20s
done
```

To save time, each `flash-sale` case started, on other ports, when the previous one began its drain of about 20 s. That drain overlapped
the set-up and the warm-up.

| Case | Version | Round | Messages/s | Ack p50 / p99 / p99.9 | Delivery p99 | Node CPU | Generator | Loops | Segments | Steal, % | Disk | Within limits |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 32 senders | 0.1 | 1 | 6,585 | 4.2 / 11.8 / 43.6 | 13.2 | 329.4 | 256.9 | 108.0 | 3.44 | 6.4 | 48 | No limit |
|  | 0.1 | 2 | 18,426 | 1.57 / 4.3 / 8.1 | 5.9 | 170.8 | 161.8 | 70.3 | 3.61 | 0.0 | 117 | No limit |
|  | 0.1 | 3 | 16,736 | 1.73 / 4.5 / 7.9 | 6.9 | 181.6 | 183.2 | 78.0 | 3.63 | 0.1 | 107 | No limit |
|  | 0.2 | 1 | 14,936 | 1.88 / 5.4 / 8.1 | 7.4 | 201.8 | 176.2 | 78.1 | 3.54 | 1.1 | 94 | No limit |
|  | 0.2 | 2 | 17,412 | 1.65 / 4.9 / 8.3 | 7.0 | 179.7 | 166.3 | 75.1 | 3.66 | 0.1 | 113 | No limit |
|  | 0.2 | 3 | 17,016 | 1.70 / 4.8 / 7.9 | 6.7 | 183.1 | 165.3 | 74.2 | 3.61 | 0.1 | 108 | No limit |
| 29,200/s | 0.1 | 1 | 29,048 | 4.5 / 43.6 / 61.5 | 47.1 | 119.3 | 200.7 | 78.8 | 2.90 | 11.1 | 224 | No |
|  | 0.1 | 2 | 29,038 | 1.94 / 7.1 / 14.0 | 7.8 | 130.7 | 214.7 | 88.0 | 4.36 | 0.0 | 245 | Yes |
|  | 0.1 | 3 | 29,040 | 2.1 / 7.0 / 10.5 | 7.8 | 134.9 | 225.3 | 89.0 | 4.13 | 0.1 | 240 | Yes |
|  | 0.2 | 1 | 29,043 | 7.5 / 14.8 / 19.3 | 17.9 | 49.9 | 64.8 | 27.7 | 1.32 | 0.0 | 210 | Yes |
|  | 0.2 | 2 | 29,044 | 7.5 / 14.8 / 18.4 | 17.5 | 48.5 | 62.5 | 26.5 | 1.33 | 0.0 | 209 | Yes |
|  | 0.2 | 3 | 29,029 | 7.7 / 14.7 / 19.1 | 17.6 | 48.8 | 61.2 | 26.1 | 1.31 | 0.0 | 209 | Yes |
| Fleet | 0.1 | 1 | 29,029 | 6.4 / 20.9 / 31.1 | 24.4 | 153.1 | 289.3 | 147.3 | 7.00 | 14.6 | 221 | No |
|  | 0.1 | 2 | 29,035 | 2.3 / 11.3 / 23.4 | 15.2 | 166.6 | 307.0 | 152.7 | 8.38 | 0.2 | 244 | Yes |
|  | 0.1 | 3 | 29,038 | 2.3 / 8.3 / 13.2 | 10.4 | 162.3 | 307.9 | 151.8 | 8.33 | 0.1 | 241 | Yes |
|  | 0.2 | 1 | 29,030 | 6.8 / 14.2 / 19.7 | 24.9 | 84.7 | 177.3 | 86.6 | 4.21 | 0.0 | 216 | Yes |
|  | 0.2 | 2 | 29,038 | 6.4 / 13.3 / 17.6 | 24.2 | 78.3 | 157.5 | 78.8 | 4.18 | 0.0 | 216 | Yes |
|  | 0.2 | 3 | 29,040 | 6.5 / 13.5 / 18.3 | 24.3 | 76.7 | 153.0 | 77.4 | 4.21 | 0.0 | 216 | Yes |
| 250,000/s of 256 B | 0.1 | 1 | 255,747 | 1,562 / 2,055 / 2,075 | 7,631 | 17.4 | 47.6 | 6.9 | 0.12 | 20.0 | 563 | No; 9,194 `LATE` violations |
|  | 0.1 | 2 | 249,171 | 4.4 / 12.8 / 19.1 | 14.8 | 18.9 | 53.1 | 14.4 | 0.60 | 0.0 | 545 | Yes |
|  | 0.1 | 3 | 249,176 | 4.7 / 13.6 / 20.5 | 19.5 | 18.7 | 55.8 | 14.3 | 0.56 | 0.1 | 542 | Yes |
|  | 0.2 | 1 | 249,265 | 11.5 / 20.3 / 25.2 | 26.3 | 13.2 | 51.1 | 9.9 | 0.23 | 0.1 | 527 | No |
|  | 0.2 | 2 | 249,267 | 11.3 / 19.4 / 25.9 | 24.5 | 12.2 | 47.5 | 9.4 | 0.23 | 0.1 | 527 | Yes |
|  | 0.2 | 3 | 249,162 | 11.3 / 18.5 / 22.4 | 22.8 | 12.2 | 48.2 | 9.4 | 0.23 | 0.1 | 527 | Yes |
| 130,000/s | 0.1 | 1 | 130,160 | 8.8 / 26.4 / 32.7 | 37.9 | 33.4 | 79.7 | 22.6 | 0.76 | 7.3 | 862 | No |
|  | 0.1 | 2 | 130,200 | 4.5 / 13.0 / 19.8 | 30.0 | 35.3 | 83.0 | 26.4 | 1.18 | 0.0 | 879 | Yes |
|  | 0.1 | 3 | 130,210 | 4.7 / 15.4 / 24.7 | 20.8 | 35.1 | 82.4 | 25.9 | 1.14 | 0.2 | 876 | Yes |
|  | 0.2 | 1 | 130,172 | 11.2 / 18.7 / 23.0 | 24.2 | 23.4 | 65.8 | 14.8 | 0.46 | 0.0 | 876 | Yes |
|  | 0.2 | 2 | 130,219 | 11.5 / 18.9 / 22.1 | 27.1 | 24.4 | 69.6 | 15.8 | 0.46 | 0.1 | 876 | Yes |
|  | 0.2 | 3 | 129,917 | 12.6 / 46.9 / 56.6 | 50.8 | 22.1 | 63.4 | 14.0 | 0.42 | 0.0 | 864 | No |

## Earlier series: `3d03724`

This commit precedes the last changes to the pacer's trials and the generator's ticks. It is the only series with one sender, whose
rate differs by less than its noise. The cases did not overlap.

```sh
benchmarks/run one-sender --warm-up=8s --duration=6s
benchmarks/run one-sender --clients=32 --callers=32 --warm-up=8s --duration=6s
benchmarks/run flash-sale --warm-up=25s --duration=15s
benchmarks/run flash-sale --body-size=256B --rate=300000 --warm-up=25s --duration=15s --drain-timeout=20s
```

| Case | Version | Round | Messages/s | Ack p50 / p99 / p99.9 | Delivery p99 | Node CPU | Generator | Loops | Segments | Steal, % | Disk | Within limits |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| One sender | 0.1 | 1 | 728 | 1.11 / 5.2 / 7.9 | 9.4 | 2,636 | 1,076 | 262 | 15.97 | 0.0 | 29 | No limit |
|  | 0.1 | 2 | 867 | 0.97 / 4.5 / 8.4 | 8.2 | 2,218 | 789 | 194 | 16.24 | 0.0 | 38 | No limit |
|  | 0.1 | 3 | 865 | 0.95 / 4.5 / 8.1 | 8.3 | 2,177 | 750 | 205 | 16.20 | 0.0 | 39 | No limit |
|  | 0.2 | 1 | 809 | 1.05 / 4.6 / 7.4 | 8.0 | 2,533 | 992 | 208 | 16.24 | 0.0 | 38 | No limit |
|  | 0.2 | 2 | 985 | 0.87 / 4.0 / 7.9 | 7.8 | 2,117 | 602 | 175 | 16.13 | 0.0 | 40 | No limit |
|  | 0.2 | 3 | 809 | 1.05 / 4.5 / 7.8 | 8.0 | 2,694 | 1,327 | 232 | 15.97 | 0.0 | 36 | No limit |
| 32 senders | 0.1 | 1 | 2,863 | 9.7 / 27.2 / 44.1 | 26.9 | 530.3 | 412.5 | 199.9 | 3.66 | 15.1 | 23 | No limit |
|  | 0.1 | 2 | 18,071 | 1.60 / 4.4 / 7.9 | 6.6 | 171.0 | 163.2 | 70.9 | 3.68 | 0.0 | 117 | No limit |
|  | 0.1 | 3 | 17,114 | 1.68 / 5.2 / 7.6 | 6.1 | 174.9 | 160.5 | 73.3 | 3.59 | 0.0 | 109 | No limit |
|  | 0.2 | 1 | 16,847 | 1.73 / 4.9 / 7.7 | 6.5 | 188.2 | 173.8 | 78.3 | 3.64 | 0.1 | 108 | No limit |
|  | 0.2 | 2 | 16,435 | 1.75 / 4.9 / 8.0 | 6.7 | 194.8 | 167.5 | 75.3 | 3.60 | 0.1 | 105 | No limit |
|  | 0.2 | 3 | 17,173 | 1.69 / 4.6 / 7.5 | 6.6 | 182.2 | 164.6 | 73.3 | 3.61 | 0.0 | 110 | No limit |
| 29,200/s | 0.1 | 1 | 29,184 | 18.2 / 45.4 / 62.4 | 51.6 | 90.9 | 143.9 | 53.3 | 1.23 | 30.8 | 203 | No |
|  | 0.1 | 2 | 29,162 | 2.5 / 9.3 / 19.2 | 9.8 | 134.9 | 229.6 | 92.3 | 3.86 | 1.0 | 223 | Yes |
|  | 0.1 | 3 | 29,166 | 2.1 / 6.6 / 12.7 | 7.9 | 134.4 | 220.7 | 89.4 | 4.15 | 0.1 | 228 | Yes |
|  | 0.2 | 1 | 29,162 | 7.1 / 14.2 / 19.8 | 17.4 | 50.1 | 129.0 | 33.0 | 1.27 | 0.0 | 205 | Yes |
|  | 0.2 | 2 | 29,156 | 7.3 / 16.5 / 23.1 | 19.3 | 52.0 | 129.0 | 33.8 | 1.25 | 0.7 | 205 | Yes |
|  | 0.2 | 3 | 29,158 | 7.4 / 14.5 / 18.8 | 17.6 | 51.9 | 132.3 | 34.2 | 1.24 | 0.0 | 209 | Yes |
| 300,000/s of 256 B | 0.1 | 1 | 280,003 | 580 / 1,148 / 1,176 | 6,300 | 17.9 | 53.8 | 7.7 | 0.13 | 10.5 | 564 | No; 30,376 violations, type not recorded |
|  | 0.1 | 2 | 298,992 | 11.7 / 28.1 / 36.2 | 102.9 | 15.4 | 51.9 | 11.2 | 0.24 | 5.7 | 619 | No |
|  | 0.1 | 3 | 299,010 | 6.7 / 19.6 / 33.2 | 422.9 | 16.0 | 52.1 | 11.8 | 0.35 | 0.3 | 621 | No |
|  | 0.2 | 1 | 302,755 | 3,275 / 3,527 / 3,594 | 3,543 | 13.9 | 49.2 | 9.7 | 0.12 | 18.8 | 628 | No; 432,090 failed sends |
|  | 0.2 | 2 | 298,965 | 12.4 / 20.6 / 25.3 | 27.4 | 12.6 | 49.3 | 9.9 | 0.20 | 1.2 | 608 | No |
|  | 0.2 | 3 | 299,040 | 11.8 / 20.7 / 25.9 | 26.7 | 12.0 | 49.1 | 9.8 | 0.20 | 0.1 | 604 | No |

## A crash of all nodes at 100,000/s: `603da516`

`benchmarks/run crash-at-peak --rate=100000`, on 0.2 alone and without a disk limit. Timers stayed within their 5 s. Latency was **not**
within limits again 10 s after the majority's return; the size of the excess was not recorded. No send failed, and nothing was violated.

| Run | Without a majority, s | Sends / deliveries resumed, s | Latest timer after its due time or the return, s | Seconds above a limit, of 30 from 10 s after the return | Ack p50 / p99 | Node CPU | Steal, % | Disk |
|---|---|---|---|---|---|---|---|---|
| 1 | 1.8 | 3.8 / 4.2 | 3.3 | 13 | 13.7 / 4,239 | 46.7 | 2.3 | 460 |
| 2 | 1.7 | 3.5 / 4.1 | 3.1 | 12 | 13.5 / 4,825 | 46.6 | 1.5 | 458 |
| 3 | 1.7 | 3.3 / 3.5 | 2.2 | 5 | 12.0 / 3,355 | 44.3 | 0.2 | 478 |
