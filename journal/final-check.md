# The final check of 0.3.0

The last change to product code is 3f1fc800. Everything below ran on that code, beside other runs on one machine with 32 cores, at load averages of about 20 to 80.
[fix-costs.md](fix-costs.md) has the benchmarks, which had a machine of their own.

## The 147 reproducers of 0.2.0's bugs

140 passed in one run. The others:

| Reproducer | Result |
|---|---|
| history-recalled-timer-delivered | Shows its open bug: 1 of 204 recalled Remoting timers arrived |
| outside-remoting-vip-channel-fails | Shows its open bug, for consumers |
| outside-remoting-restarted-producer-gets-no-checks | Shows its open bug |
| client-consumer-stalls-after-thread-limit | Was given the wrong Java version. It passed with Java 17 |
| recovery-backup-loses-retried-messages | Two harness errors, because every retry had come before the backup ended. With lost SYNs, a backup ended 15 s after its cut. A copy with a retry delay of 60 s instead of 10 s passed: 0 of 3,757 messages were missing |
| storage-snapshot-fills-disk-and-never-ends | Harness error: its timers exceed the new limit. On earlier code, it passed with a `--backlog-quota` |
| storage-stale-block-served-as-another-message | Harness error: it needs a recycled segment that is not erased. `LostWriteTest` replaces it |

## Client histories

An independent model's checker recorded native, Remoting and gRPC clients with default settings. The faults were a killed, a paused and a partitioned leader, killed producers, and all nodes killed.
These runs had no growth and no overload step, and the machine was not idle.

| Broker groups | Seed | Sends | Latest native timer | Violations |
|---|---|---|---|---|
| 1 | 91001 | 71,004 | 1.9 s | 2,655 late deliveries of timers: Remoting up to 12.8 s, and gRPC push up to 5.2 s after all nodes were killed |
| 2 | 91002 | 74,279 | 0.9 s | 1,475 late deliveries of timers: Remoting up to 13.6 s. 12 Remoting sends were stored twice |

Native clients had no violation, and the others' are known issues. On 45b502ec, two runs with four groups, controller outages, splits, `add-group` and `remove-group` recorded 81,295 sends, with no lost, reordered, early or uncommitted delivery.
They had 61 Remoting sends stored twice, one recalled Remoting timer that arrived, and stock consumers' timers up to 96 s late.

## Simulator

The 10,000 seeds from 4,100,000 passed. Those from 4,100,500, 4,102,500 and 4,104,500, 500 each, ran with growth.
A run of 3,000 growth seeds from 4,000,000 was stopped when its heap reached 55 GiB, with an unknown number done. Its one failure is [an open bug](bugs/growth-generations-expire-one-by-one.md). Runs of 500 seeds fit in 20 GiB.

## Upgrades, demos and CI

- Rolling upgrades from 0.1.0 and from 0.2.0 had no violation and no failed send, on one group at 4,000 messages/s.
- `bin/pomelo demo` passed on a fresh clone, and the package's demo outside the checkout.
- The data fixture of format version 3 was written shortly before 3f1fc800, with the same layout.
- `.ci/run` passed on bd1076dc. On 3f1fc800, one test [failed by a race in the stock client](bugs/remoting-tests-fail-under-load.md), and was corrected. It then passed on a fresh clone of e0f892cc, after which only the journal has changed.
