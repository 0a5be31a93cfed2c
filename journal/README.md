# Journal

One file for each design decision: the problem, the options with their numbers, and what failed. [open-problems.md](open-problems.md) has the present state,
and [bugs/](bugs) one file for each bug. The other files in this directory record reviews and runs.

| Area | Decisions |
|---|---|
| Log and replication | [The commit log is the Raft log](log-as-raft-log.md)<br>[Commit log](commit-log.md)<br>[One sync or two](sync-marker.md)<br>[Repair, scrub and verification](repair.md)<br>[References verify their records](record-references.md)<br>[Writing each byte once](write-once.md)<br>[Replacing a voter in one change](joint-membership.md)<br>[Rolled-back volumes](rollback-witnesses.md)<br>[Ids that survive a restore](record-ids.md)<br>[Version negotiation](version-negotiation.md)<br>[A leader with a slow disk, or without clients](gray-leader.md)<br>[A snapshot's sender can lose its checkpoint](snapshot-sender-loses-checkpoint.md)<br>[Backups and the promotion of a survivor](backup.md)<br>[Object storage](object-storage.md), [and its holds](archive-holds.md)<br>[A standby region](standby.md), [its plan](region-plan.md), [and its check](regions-check.md)<br>[Which clock decides](group-time.md) |
| Queues and disk space | [Queue indexes](queue-index.md)<br>[Retention](retention.md)<br>[Compaction](compaction.md), [and a log with holes](log-holes.md)<br>[Early expiry and min-retention](early-expiry.md)<br>[Backlog quotas](backlog-quotas.md)<br>[A full disk](full-disk.md)<br>[Memory limits of replicated state](memory-limits.md)<br>[Compression](compression.md) |
| Producers, transactions and timers | [Producer sessions](producer-sessions.md)<br>[Admission](admission.md)<br>[Transactions](transactions.md)<br>[Timers](timers.md)<br>[Sparse, overdue and dead timers](timer-buckets.md)<br>[Timer bodies](timer-bodies.md)<br>[Timers after a restart](timer-restart.md)<br>[What remains after everything is deleted](deleted-timers.md)<br>[Late timers without a fault](late-timers.md) |
| Consumers | [Consumer groups and delivery](consumer-groups.md)<br>[Leases across elections](leases-across-elections.md)<br>[Dispatching messages to handlers](consumer-dispatch.md)<br>[Delivery from the leader or from followers](delivery-source.md)<br>[Cold reads and catching up](cold-reads.md)<br>[Batches and flushes](batch-handlers.md)<br>[Hung handler calls](hung-handlers.md)<br>[Dead letters, resets by time and expiry scans](dead-letters.md)<br>[Subscriptions in the controller's metadata](subscription-metadata.md)<br>[Subscriptions across broker groups](subscription-copies.md)<br>[SQL filters](sql-filters.md) |
| Growth | [Splits and moves](shards.md): [placement](shard-placement.md), [splits](queue-splits.md), [history](queue-history.md), [moves](shard-moves.md) and [their cost](move-cost.md), [key leases](key-leases.md), [their simulation](shard-simulation.md), [stock clients](remoting-growth.md), [stored seals](seal-migration.md) and [their gather](seal-gather.md)<br>[Restarting a cluster](rolling-restart.md)<br>[Adopting a group](group-adoption.md)<br>[Growth by seals, until 0.3.0](growth.md)<br>[A move whose source is down](unconfirmed-seal.md)<br>[Many groups](many-groups.md) |
| RocketMQ clients | [Serving RocketMQ clients](rocketmq-adapter.md)<br>[RocketMQ clients through pauses, restarts, splits and overload](rocketmq-adapter-faults.md)<br>[RocketMQ clients under overload and in partitions](rocketmq-overload.md)<br>[Stable addresses](stable-addresses.md)<br>[The gRPC adapter](grpc-adapter.md)<br>[Relating the attempts of a stock send](send-attempts.md)<br>[The position of a Remoting consumer](remoting-positions.md)<br>[Redelivery to stock consumers](stock-redelivery.md)<br>[Migrating from RocketMQ](migration.md) |
| Operation | [Security](security.md)<br>[Limits of security that remain](security-limits.md)<br>[Metrics and the console](observability.md)<br>[Inspection and repair](inspection.md)<br>[The index of lookup keys](key-index.md)<br>[Resets, node replacements and dead-letter moves as controller operations](controller-operations.md)<br>[Spares and automatic replacement](self-healing.md), [and the comparison before an erasure](release-comparison.md)<br>[Topic changes wait for their groups](confirmed-topic-changes.md)<br>[Credentials outside the serving groups](credential-following.md)<br>[Queries while a group has no majority](partial-queries.md)<br>[Start-up time](startup.md)<br>[The artifacts for applications](application-artifacts.md) |
| Speed | [Baseline](baseline.md)<br>[The slowest requests after a failover](failover-warm-up.md)<br>[The hot path of one group](hot-path.md)<br>[The latency and cost of a commit](commit-path.md)<br>[The cost of one request](request-path.md)<br>[The cost of apply](apply-cost.md)<br>[The highest rate of one group](replica-ceiling.md)<br>[The cost of a delivery](delivery-path.md)<br>[What a message costs the client and the generator](client-cost.md)<br>[Pacing commits, reads and deliveries](pacing.md)<br>[Pacing only while a resource is short](pacing-on-shortage.md)<br>[Batching by the round trip](self-clocked-batching.md)<br>[The stages of an acknowledgement, and its stalls](acknowledgement-stages.md)<br>[Node threads and JVM options](node-threads.md)<br>[Using more cores in one node](core-scaling.md)<br>[epoll or io_uring, and parking or spinning](sockets-and-spinning.md)<br>[Tail latency of the first working version](tail-latency.md)<br>[Stalls, restart time and ten times the size](stalls.md)<br>[Throughput at high latency](slow-acknowledgements.md)<br>[Many clients, and large bodies](client-storms.md)<br>[Where the time goes on 24 groups](time-at-scale.md)<br>[The floor of the admission windows](window-floor.md)<br>[Capturing many subscriptions](checkpoint-capture.md)<br>[Pacing a burst](burst-pacing.md)<br>[Disk stalls](disk-stalls.md)<br>[One group in 0.5.0](runs-0.5.md) |
| Testing and measuring | [Measurements of 0.1.0 and 0.2.0](runs-0.1.md), [and of 0.4.0](runs-0.4.md), [with every interface and the peers](peers-0.4.md), [with two regions and for 35 minutes](regions-and-soak.md)<br>[Reproducers and seeds on 0.4.0](reproducers-0.4.md)<br>[Running the test suite side by side](test-suite.md)<br>[The deterministic simulator](simulator.md)<br>[Checking every message at full rate](checker.md)<br>[Chaos runs on real processes](chaos.md)<br>[Fuzzing, request limits and failure scenarios](fuzzing.md)<br>[A generator that can offer 500,000 messages a second](generator-cost.md)<br>[Scenarios, shards and closed loops in the generator](benchmark-scenarios.md)<br>[Running and tuning RocketMQ and Kafka](peers.md)<br>[How the trade-offs were measured](trade-off-runs.md)<br>[An independent check of splits and moves](growth-check.md)<br>[An independent check of positions, operations and subscriptions](operations-check.md)<br>[An independent check of stock consumers and idle clients](stock-check.md)<br>[The losses and wrong answers of 0.3.0](class-a-audit.md)<br>[Its unconfirmed leads](unconfirmed-leads.md)<br>[Check of spares, unerased segments and leases](healing-check.md)<br>[An independent check of object storage](object-storage-check.md)<br>[A history check of 0.4.0](history-check-0.4.md)<br>[The final check of 0.4.0](final-check-0.4.md)<br>[A check of the manual](manual-check.md), [and its contradictions](document-contradictions.md)<br>[A check of the last features of 0.4.0](release-features-check.md) |
