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
