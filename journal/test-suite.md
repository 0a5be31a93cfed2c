# Running the test suite side by side

## Problem

The suite took 30 to 36 minutes on 32 mostly idle cores. Maven tests a module only after the tests of its dependencies, so the longest chain ran serially, and inside
a module the classes that need a cluster of their own ran one at a time.

## Options

| Option | Result |
|---|---|
| More Maven threads | With 12, the stock clients' suite had not ended after 18 minutes, although five modules' unit tests were omitted |
| The extension `maven-turbo-builder`, which starts a module's dependents before its tests | Its download failed, so it was not tried |
| JUnit's console launcher | Not built. It would repeat each module's Surefire settings |
| One build into a private repository, and then all modules' tests at once, with unit tests at the lowest priority | 646 s beside other builds, at a load average of 176. Four stock sends timed out |
| **The same, but unit tests first, and at most six process suites at once, with several JVMs each and nodes without the optimizing compiler** | 632 s on an idle machine, and 733 s beside other builds, with no timed-out send |

The last row's three changes were not measured separately. Of its 632 s, the build with the linters took 118 s, the unit tests 183 s, and the process tests 328 s.
So `bin/test --fast` needs about 5 minutes. `FixedSeedsTest`, on four threads, is most of the unit tests' time.

## Wrong guesses

- A low priority for unit tests was to keep the processors free. Most of the load came from the nodes' own start-up.
- Port reservations seemed complete. An added group takes the ports after its cluster's, which a parallel test had selected. A cluster now reserves one more group's.

## Cost

With several JVMs, each class of the stock clients' suites gets its own cluster, so classes no longer disturb each other. Nodes without the optimizing compiler meet other
races than released ones; `integration-tests` keeps it.

## From 977 s

The suite grew to 977 s. That run's logs were lost, so its critical path was reconstructed from parts, all on a busy machine. The changes' effect on the whole suite was not measured separately.

| Part | Measured | Change |
|---|---|---|
| The build | 294 s and 930 core-seconds with the linters, as a chain of nine modules. 33 s without them, at another time | The tests start after a build without linters. The linters have a second build, beside the unit tests |
| The Spring projects | 75 s within that build. `-Dinvoker.skip` had no effect, because the plugin's configuration overrides it, so `--fast` ran them too | They run among the process suites |
| `FixedSeedsTest` | 196 s on three cores, and 54 s for the seeds with growth, one after the other on at most four threads | Two classes with ten threads each, which retain up to 1.5 GiB |
| The other simulator tests | 1,420 core-seconds; the longest class took 155 s | 12 JVMs instead of 9 |
| The process suites | Since the run of 632 s, `integration-tests` has grown from 19 to 35 classes, `rocketmq-tests` from 43 to 53, and `rocketmq-4-tests` from 18 to 27 | One more JVM for each: 20 at once instead of 17. Two JVMs of `rocketmq-tests` saturated three cores that also ran other tests, so there is little room for more |
| The order of classes | That of the file system, so a class of two minutes could start last | `.mvn/slow-tests.txt` comes first. Its simulator classes are measured; most others were chosen by their number of serial tests |

This lists the slowest classes of the last run:

```sh
sed -n 's/.*Time elapsed: \(.*\) s -- in .*\./\1 /p' target/test-logs/*.log | sort -rn | head -40
```

Surefire's `balanced` order starts the classes without statistics first, so `bin/test` writes an entry for every class.

Not done: keeping a stock suite's cluster from one class to the next would save about 24 core-seconds for each of 80 classes, but lets them disturb each other again.

## Tests that failed by chance

`HandlerPoolTest#batchThatSwallows...` needs both keys in one hung batch. If the first worker is preempted while it collects the batch, the next poll starts a second one, which takes the other key. That is allowed, and the test then waits forever.
With 12 copies of the scenario on three cores, that happened in 1 of 22,517 runs, and with the executor of one thread that the test now has, in none of 44,022.

The timeout in the set-up of the Remoting `StandbyRegionTest` was **not reproduced**, and its cause is unknown. One of its tests passed three times beside itself on three cores (36 nodes, 82 to 88 s), and six times (72 nodes, 237 to 243 s).
So a lack of CPU time alone is an unlikely cause. A further run beside nine busy loops was ended after 200 s without a result. A stalled disk was not tried.

## The first run with 20 JVMs

It ran beside other load, at a load average near 90. The linters took 262 s, the process suites 693 s, and the `idle-machine` tests, which passed, 53 s. Three causes made process tests fail.

**No free ports** (`SplitTimerTest`, `LeaderOutageTest`). A reservation outlives its cluster, because a test may restart that. Each JVM kept its last 32, so 20 JVMs could keep 23,000 ports of a range of 9,000,
and a selection gave up after 100 random candidates. That follows from the code; the run's reservations were not recorded. The range of small selections now has 16,000 ports, a process keeps at most 512, and after the random
candidates a selection tries every one from 10,000 to 32,000. In a model with selections of 4 to 36 ports and three seeds:

| Version | Processes | Selections | Failed |
|---|---|---|---|
| Before | 20 | 400 | 58 to 69 |
| Now | 20 | 20,000 | 0 |
| Now | 30 | 20,000 | 0 |

So the suite's 18 JVMs keep at most 9,216 of 22,000 ports. That is a margin, and no proof against every fragmentation. Releasing the ports when a cluster closes was rejected, since it reopens [the collisions](bugs/test-ports-collide.md).

**A switchover that was not refused** (`StandbyCommandTest`) was [a product bug](bugs/switchover-skipped-after-add-group.md).

**A send timeout** (`GrowthLoadTest` with client 4.9.8). The node logs had been deleted, so a failed test now keeps its temporary directory. The stock clients' log shows that group 0 answered and delivered throughout the 10 s.
On six cores of a busy machine, the test's first three bursts of 19,200 sends took from 0.3 to 7.5 s. A trace of the producer showed `OVERLOADED` refusals of one second each in the slow ones, up to four in a row:
the leader admits a batch of 4,400 sends whole, and then no more while its backlog's delay is high. That is [the design](rocketmq-overload.md), and the test has five consumer groups. That the same caused the timeout is inferred, since none
occurred in these runs. The test is unchanged, but now has the tag `idle-machine`. The first guesses, a stalled disk and a timer of 5 s (two bursts took 5,633 and 5,641 ms), were wrong for the traced bursts.

| Module | Sum of its classes | JVMs then | JVMs now | Sum for each JVM now |
|---|---|---|---|---|
| `integration-tests` | 2,954 s | 5 | 5 | 591 s |
| `rocketmq-tests` | 2,662 s | 5 | 4 | 666 s |
| `rocketmq-4-tests` | 1,301 s | 3 | 2 | 651 s |
| `grpc-tests` | 1,694 s | 3 | 3 | 565 s |
| `cli` | 1,091 s | 2 | 2 | 545 s |

The two stock suites lose a JVM each, which lowers the load and keeps them below 693 s. `integration-tests` took 100 s more than its share, because `SealConversionTest` (206 s) started among the last.
`.mvn/slow-tests.txt` now has every class of at least 60 s in that run, by descending time, after the two classes with ten threads. The effect of these changes was not measured.

## Repetitions with stalled replicas

A search for races repeated the tests of real and in-process nodes on four saturated cores. In some runs, a patched `Replica.poll` stalled its thread for 10 to 160 ms about once a second,
which is too short for an election. That was to expose a wait for a weaker condition than the next step needs. The table counts test executions after the fix of [the promotion's race](bugs/promotion-omits-group-with-stale-leader.md).

| Module | Plain | With stalls | Failed | Classes |
|---|---|---|---|---|
| `server` | 994 | 508 | 0 | All that took over 0.3 s twice, and those of restores and promotions 12 times or more |
| `cli` | 4 | 107 | 0 | Those with a cluster, except benchmarks, mostly once |
| `integration-tests` | 0 | 22 | 0 | Mostly new or changed ones |
| `rocketmq-tests` | 0 | 182 | 0 | The same |
| `rocketmq-4-tests` | 0 | 7 | 0 | Two |
| `grpc-tests` | 2 | 29 | 1 | Five. The failure was [a bug of the client](bugs/client-committed-change-fails-early.md), under starvation |

One or two executions of a test exclude only frequent failures. The stalls found less than a poll interval of 1 ms, which made the promotion's race 14 times as frequent.
[A third bug](bugs/archive-interrupted-upload-overflows-stack.md) showed only in a full run.

Four growth seeds had equal trace hashes in two JVMs with different identity hash codes, so the simulator is an unlikely source of such failures.

Awaitility's `ignoreException` matches no subclass. So `GrowthRun.retryCall` does not repeat a call after a `RequestException`, and is stricter than its name says. It is unchanged.

## Full runs of 0.5.0

| Commit | Failure | Cause and change |
|---|---|---|
| A trial merge, on a busy machine | `CodecPropertyTest`, Spotless, `S3ProcessTest` | Two omissions, and [a bug](bugs/archive-interrupted-upload-overflows-stack.md) |
| e4bba088 | `AclTest` | It set a property that Netty reads once, so it failed if an earlier class in its JVM had loaded that. The build now sets it |
| | `SendHistoryTest` | It waited for four failed calls during one pause, and only three failed. By inference, the client had left the paused leader. It now repeats the pause until four have failed |
| 22466dd1 | `AclTest` of the 4.x client | That module shares the source, and lacked the property. It has it now, and its 98 tests then ran alone without a failure. All other steps of that run passed |
| bba16377 | None, on the CI machine | |
| cef303b5, on a saturated machine | `DeterminismTest` | Its 5 minutes, at a load average of 119 |
| | `RejoinOutcomeTest` | A new case did not wait for the copy of moved history. It now moves a backlog |
| | `LeaderFailureTest` | [A bug](bugs/remoting-master-death-interrupts-rebalance.md) |
| 1b03a65d | `AuthorizationTest` | It expected a refusal of the new `GET_STANDBY_END` to every consumer. All other steps passed, in 31 minutes |
