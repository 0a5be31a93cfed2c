# Comparing a replaced node's log before its erasure

## Problem

The topology decided which replica counted. Five bugs followed, among them an [erased last copy](bugs/core-replacement-erases-abandoned-entries.md).

**Invariant.** No log is erased before it is compared with the surviving ones, and a released replica never votes again.

## Decision

The controller still names a directory as released once its group is complete. The node obeys only after `LogComparison` has the history of every member:
the term boundaries and stored prefixes that replicas already exchange to detect rollbacks.

| The members' histories | Result |
|---|---|
| One conflicts with the node's last known commit | Kept, `log_diverged` |
| An ordinary election has overruled its last entries | They were uncommitted, and do not count |
| A restore generation has overruled them, or no member remembers that far back | Kept, `log_diverged`: the node may not know of its last commits |
| Otherwise, once each member has stored that commit | Erased |

| Option | Why it lost |
|---|---|
| The controller compares, from new fields in the reports | It needs an upgraded controller and leader, and carries up to 256 boundaries in each probe |
| Ask only the leader | A rebuilt replica remembers no earlier term, and the leader's word does not show that the copy survives a failure |
| Require an exact prefix | Every former leader with an uncommitted entry would be kept |
| Close the replicas at the release | The drain of RocketMQ clients needs the node's metadata. Dropping peer messages has the same effect on Raft |

## Limits

- A controller replica [is compared too](bugs/release-erases-uncompared-replicas.md), unless the topology still lists it. A drained group has no member left, so its replica is kept if it has missed a restore generation.
- A replaced node that still runs 0.4.0 erases itself as before.
- The random seeds combine spares with rollbacks and damaged files. Promotions beside spares are in `ReleaseScenarioTest`.
