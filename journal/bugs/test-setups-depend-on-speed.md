# Three tests' set-ups depended on the machine's speed

- **Found by:** the full suite at a load average of 140 on 32 cores. No assertion or timeout has changed.

| Test | Failure | Cause | Evidence | Change |
|---|---|---|---|---|
| `ManyQueuesTest` | `BACKLOG_QUOTA_EXCEEDED` | Its 68 MiB exceed the automatic quota, which the index files of 30,000 queues reduce to 61 MiB. It passed only if it finished before the quota's meter | Release 0.4.0 refuses the last 27,313 of those messages from the command line | The topic has a quota of 96 MiB |
| `ObjectStorageTest#backlogOfThreeDisks…` | `DISK_FULL` during the store's outage | The outage began while the uploads were far behind | The leader's failed upload was at position 236 of 424 million | It waits until two thirds of the messages are uploaded |
| `PullConsumerScenarioTest#reconnectedConsumerFollowsAReset…` | A pull below a reset was served | The client's first rebalance removed its stored offset, which made it [the known case](remoting-pull-consumer-without-store-replays.md) without an offset store | A pause of 5 s in the test makes it fail, and no longer does with the change | It stores the offset after that rebalance |

`DeterminismTest` exceeded its 5 minutes at that load, and is unchanged.
