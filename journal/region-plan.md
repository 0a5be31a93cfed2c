# Acting on a complete region plan

## Problem

Four bugs had one cause: a node acted on a region plan that lacked something. The plan is passed on by gossip, since a failover must change it without a controller.

**Invariant:** a transition applies to exactly the replicas that it was decided for, and the plan changes only from its newest version, once the groups concerned have finished the last switchover.

## Options

| Which replicas fail over | Why not, or why |
|---|---|
| Those of the groups in a new list in the plan | It changes the plan's format, and the plans of release 0.4.0 lack the list |
| Those of the groups for which the plan has any directory id | Built first. It would still fail over a group that is restored into new directories from a backup that precedes the failover, with voters that no longer exist. Passing the plan on without a standby would have made that more likely |
| Added groups start at the failover's epoch and term | Their nodes get the plan only after they have started, and may have elected a leader by then |
| **Those whose directory the plan names, and all that are not in Raft or are fenced** | Chosen. Directory ids are unique, and every released plan has them |

| How a leader knows that its plan is the newest | Why not, or why |
|---|---|
| The epoch is in the controller's state | It needs a new command and checkpoint field, protects only from format version 5, and says nothing about a missed revision within an epoch |
| **It asks a majority of the controller's nodes, and a command waits until a majority has its change** | Chosen. It works at every format version. It fails only if a whole majority has lost the plan, and every node that still has it is silent for 2 s |

| Where the fenced region's nodes come from | Why not, or why |
|---|---|
| The plan keeps each region's newest revision | One revision number cannot order two histories, and a primary that has removed its standby revised nothing before format version 5 |
| **The newest topology that a fenced node has applied** | Chosen. The fenced nodes use it too, or they would lose the address of a new member |

## What the random seeds cover

`RegionSeedsTest` draws ten steps for each seed from `standby add`, `remove`, `switchover` and `failover`, `add-group`, rebuilt nodes, a node that misses a switchover, and link failures.
The steps run one after the other, with sends to every group in between. `rejoin` is not among them.

Of the 12 default seeds, 4 fail if every replica follows a failover, 2 if the leader does not compare its plan, and 2 if a removal ignores an unfinished switchover. With the fixes, 40 seeds pass.

Two scenarios first passed with their fix reverted. An added group got the plan before its first election, and witnesses raised a restored group's term before the plan arrived. Both now control that order.

A wrong guess: one early seed left a rebuilt node a learner. The test had started the second region with a higher format version than the first, and the upgrade was finalized there.
