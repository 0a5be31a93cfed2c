# Subscriptions across broker groups

This is the design of 0.2.0 and 0.3.0. From format version 4, [the metadata has the subscriptions](subscription-metadata.md).

## Problem

A subscription was created by a join, in each broker group separately. A consumer that started while one of two groups had no
majority, and closed, left that group without it. On six real nodes of version 0.1, 47 of 100 later messages then arrived, and the
lag never showed the other 53. A deletion or a reset could also reach only some groups.

## Decision

Leaders copy a small history of each subscription from each other; [the format page](../docs/formats/wire-inspection.md#subscriptions-below-format-version-4)
has the rules. The rejected options were reasoned about, not built.

| Option | Why not |
|---|---|
| `start` fails unless every group answers | One group's outage would stop new consumers of all groups. It also leaves the groups that did answer subscribed |
| The controller stores subscriptions | New consumers must work without the controller, and each metadata version costs every node a checkpoint |
| The client remembers its start | The client that knows has closed. Released clients and RocketMQ clients would stay exposed |
| Every leader asks every group | The connections grow with the square of the group count. A ring for each placement needs one request in the usual case |
| Deletions are not copied | A group that kept the subscription could not tell a later use from a leftover, so a deletion would either be undone or hide a later start |

Times order the events, because the groups share no log. Every doubt resolves toward keeping messages: a subscription with members,
one of unknown age, and one that was joined after a deletion all survive it, and a start that is not known is the earliest. A
copied start is [corrected for skew](bugs/broker-copied-start-skips-under-skew.md) only toward earlier messages.

A copied start is a time, so it needs the offsets of that time. The visibility timeline alone is too coarse: a span has at least four
log entries and can have minutes. `LogTimeSearch` reads the timestamps in the entry headers instead, which needed no new state.

A RocketMQ client chooses its own start, and the broker never learns the rule. A group that hears of such a subscription more than
2 s late starts it at the earliest, which can replay but not skip.

## Wrong guesses

- Two options were first rejected for their cost in availability: to expire nothing new while another group is unreachable, and to
  start a subscription at the last exchange when nobody can be asked. Without them the simulator lost 50 of 50 messages, and
  delivered 5 to 9 before 0 to 4. Both are now built (`SubscriptionHorizon`). The costs are real: an outage fills the other groups'
  disks at their write rate, and a new `startAtLatest()` during the outage of a whole group replays that outage. Asking every
  group before each expiry would need a connection between all pairs, and passing times along the ring would delay expiry by 0.5 s
  for each group even without a fault, so a leader only names the groups that it cannot reach.
- An entry's timestamp looked precise enough for a start. It is the majority's time, which trails by up to a heartbeat in an idle
  group, so another group would have delivered messages from just before the start. The join now confirms leadership first, which
  refreshes the followers' readings.
- Merging only creations and deletions looked sufficient. In a ring of three, a use time that is not passed on leaves one group
  deleted for good, so live histories are merged too. That costs a command in each group when a subscription gets its first member.
- The first version recomputed all rings at every metadata change, which is quadratic in the number of created topics.

## Full rounds

Two faults remained, and both were decisions that cannot be undone, made on old knowledge. A start at the latest in a cut-off group
delivered 5 to 9 and, once it heard of an earlier start at the earliest, 0 to 9. And a leader expired messages while a new subscription
was still on its way along the ring. Writing the tests showed a third case: messages from before an outage expired during it, although
a subscription at the earliest existed in the unreachable group.

A leader now asks every group directly before either decision. The options were reasoned about; only the last was built.

| Option | Verdict |
|---|---|
| Pass confirmed times along the ring | Delays each reclaim of disk space by up to 0.5 s a group |
| Start at the earliest when a group is unreachable | Delivers messages that the consumer asked not to receive |
| Refuse the join | `start` fails during any outage, and the messages until its retry are skipped |
| Wait only if no node of the other group answers | One partition that splits the other group two to one breaks it |
| A full round on demand, and a provisional start without grants | Chosen. An idle cluster still uses the ring only |

The costs: a new `startAtLatest()` receives nothing from queues with retained messages until every group of its topic has a leader;
shared topics do not expire at all during such an outage; and leaders that expire messages hold a connection to each other. The
replicated horizon (command 178) is no longer needed, and a start at the latest no longer replays the outage.

## Disk use during an outage

An outage filled the other groups' disks, which refused all their topics. Expiry cannot simply continue. A group cannot tell a stopped
group from one that is partitioned away together with a new consumer, and that consumer's start has succeeded.

| Option | Assessment |
|---|---|
| Expire after a timeout, or under disk pressure | Loses that consumer's messages |
| A new subscription needs the controller or all groups | Safe, and expiry could continue. But a lone surviving group could no longer start a consumer. Not built |
| **The kept messages count toward the backlog quota** | Chosen. The disk does not fill, light topics and those with the `drop` policy continue, and the refusal names the cause. The busiest topic stops sooner: at two thirds of the space below 82% of the disk, not at 90% |

`SharedTopicOutageScenarioTest` covers both policies.

## Results

The same steps on real nodes deliver 100 of 100, and 20,000 of 20,000 to the client of version 0.1, without any older message. A
partial subscription that version 0.1 had left was completed after the upgrade, at the earliest offsets.
