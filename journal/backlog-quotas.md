# Backlog quotas

The index has no cumulative sizes, so the bytes behind a subscription were unknown.

| Option | Result |
|---|---|
| Message count times mean size | Rejected: wrong when sizes change, and the `drop` policy would delete by an estimate |
| A cumulative size in each index entry | Rejected: a quarter more index for all traffic |
| Sparse marks on the leader, and reads up to the first mark | Chosen: exact, and a growing backlog needs no read |

Refusal has to be per message, because a batch mixes topics, so it happens in apply. The leader replicates the list of refused
topics, and apply reads only that.

A fixed default, such as half the budget, fails with two stalled topics, so the default shrinks with the other backlogs. Its first
run on real processes refused a healthy topic: with a budget of 256 MiB, more than the quota of 110 MiB arrived before the consumer's
progress was committed. The default now ignores a young backlog that is being read.

`drop` and `transaction-timeout` keep a topic writable and its keys unblocked through any outage. They are off by default because
each discards acknowledged sends.

## Replays, and the last subscription

A backward reset turned acknowledged messages into backlog at once, and the topic refused live sends.

| Option | Result |
|---|---|
| Refuse the reset | Rejected: it forbids the replays that matter most, and the size is known only after an index scan |
| Measure from each subscription's highest watermark | Rejected: a stalled replay pins up to 70% of the disk, and a full quota on top of that stops all topics |
| Allow the replay's backlog, but not its growth | Chosen: the pinned bytes grow by at most an eighth of the quota |

The allowance is not replicated, so an election during a long replay still refuses sends until the replay is within the quota.

Deleting the only subscription does not resume sends either, and that stays. A topic without a subscription is retained by age, so
resuming would have to discard messages that a new group may need, or let the topic fill the disk. The refusal and
`consumer-group delete` now name `--retention-size`, with which the operator chooses to discard them.
