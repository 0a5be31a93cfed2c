# Topic changes wait for their broker groups

A broker group keeps serving without the controller, from its copy of the metadata. A deletion or an alteration that ended at the controller's commit
therefore reported success while an isolated group [accepted sends to the deleted topic](bugs/isolated-group-accepts-sends-to-deleted-topic.md), or
[discarded messages under the old settings](bugs/isolated-group-keeps-old-settings.md).

**Invariant:** once a change of a topic has succeeded, no group acts against it. `TopicChangeGate`, on the controller's leader, holds the response until the topic's groups
have reported the version. They report it with their next watch, so no message is new, and released clients, RocketMQ's tools and groups of release 0.4.0 are covered.

| Option | Result |
|---|---|
| Store the change, then wait, and fail with the groups' ids | Chosen. An operator can still delete a topic or raise a quota in the reachable groups during an outage. |
| Refuse the change while a group is unreachable | It needs the wait too, since a group can fail after the check, and it forbids those repairs. |
| A lease, without which a group stops serving | Messages would no longer flow while the controller is down. |
| Wait for all groups, using only the tombstones | No new state, but a new leader has no report of a stopped group, and would refuse every name that was ever deleted, such as a retry topic's. |
| Hold a creation until the deletion is applied | Tried. The last held attempt created the topic after its command had failed with "was not created". It is refused at once instead. |

A repeated deletion finds no topic, so `UnappliedDeletions` remembers the former owners, in checkpoints from format version 5. The error is `OVERLOADED`,
because released clients retry it, and show its message when they time out.

## Costs and limits

- A deletion or alteration takes one more commit, in the slowest of the topic's groups. While one of them is down, it fails after the request timeout, although it is stored.
- A deleted name cannot be reused until its former owners have returned or been removed. New names are created as before.
- Attributes, such as the namespace, wait for no group: a RocketMQ client's first use of a topic sets them, and they discard nothing.
- Below format version 5, a controller node that loads a checkpoint forgets the unapplied deletions. The deletion has then never reported success, but its repetition or a creation may.
