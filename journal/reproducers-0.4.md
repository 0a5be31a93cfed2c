# The 147 reproducers of 0.2.0, and the seeds, on 0.4.0

## Reproducers

They ran against the package of 03d67568, three at a time on a busy machine, and **not again on later commits**. 138 passed, and nine ended with a harness error. Eight of those then ran as adapted copies.

| Reproducer | Adaptation | Result |
|---|---|---|
| recovery-backup-copies-diverged-replica, recovery-discard-log-leaves-no-leader, recovery-returning-node-erases-abandoned-entries | `--expect-groups`, which the changelog names | Pass |
| recovery-backup-loses-retried-messages | A retry delay of 60 s, as for 0.3.0, and a drain of 80 s | Pass. With the old drain of 30 s, which is below that delay, it reported 1,641 missing messages |
| remoting-finished-predecessor-blocks-locks | It selects the moved queues by id, since they keep their broker name | **A regression**, which is [fixed](bugs/remoting-home-group-outage-stops-moved-queues.md) |
| outside-remoting-vip-channel-fails, outside-remoting-restarted-producer-gets-no-checks | A page's new path | Show their open bugs, as on 0.3.0 |
| recovery-promotion-at-format-1-skips-messages | | Cannot run: it needs nodes of 0.1.0 beside this release, which refuses them |
| storage-snapshot-fills-disk-and-never-ends | Not adapted | A send is refused in its set-up, as on 0.3.0 |

`bin/package` itself had been broken by a Javadoc link. The test suite now builds the Javadoc.

## Seeds with `--growth`

| Commit | Seeds | Failures |
|---|---|---|
| 416b3305 | About 1,040 from 100,000 | Nine. Three were two product bugs: [co-location](bugs/growth-two-cuts-break-colocation.md) and [a rolled-back half message](bugs/grpc-late-attempt-rolls-back-shared-transaction.md). Two overlaps after a dead letter, of which one was traced, and one controller size were the checker. Two were slow replays from the object store. One exceeded the sweep's timeout at idle priority |
| 0afdf9c3 | 750 from 102,000 | One, probably another slow replay |
| 4abf6b46 | 750 from 104,000 | None |
| The last product code | At least 228 from 200,000, until a time limit | 200227: a timer was 9 ms over its limit, in a seed with an object store. Not traced |

Seed 614 of a build in between was the checker too: its own read was in flight when the node stopped.
