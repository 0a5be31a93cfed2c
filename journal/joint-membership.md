# Replacing a voter in one change

## Problem

A leader L and a follower F replace the silent voter S by N. With two single changes, the group has either the voters {L, F} or {L, F, S, N} in between.
The first [stops for good](bugs/raft-two-voters-during-replacement.md) if L or F is lost, even if S returns. The second [stops](bugs/stalled-voter-outlasts-its-successors-promotion.md) if N is lost and S stays away.

## Options

| Option | Why not, or why |
|---|---|
| Remove S only after a fresh answer of F | Written and dropped. F can fail after any answer. |
| The leader withdraws its uncommitted removal | It needs no new format, but does not help if L is the lost node and F has the removal. Not written. |
| Replace S by N in one entry | Unsafe: {L, N} and {F, S} are disjoint majorities. |
| **A joint membership** | Chosen. Its quorums are {L, F}, {L, S, N} and {F, S, N}: all those of both orders. It needs format version 5. |

It is used for a healthy voter too, which may have failed a moment ago. A node that returns on an empty disk still takes two single changes: its old directory never returns,
so every majority of the old voters needs all the others anyway.

## Safety

The argument is that of single changes, which needs two facts:

1. Any quorum of a membership intersects any quorum of the next. A joint quorum contains a majority of the old voters and one of the new, so that holds on both sides of a joint membership.
2. A leader appends a change only after it has committed the current membership *in its own term*. That rules out the known trap, in which leaders of different terms derive
   different successors from one membership, and the older one is elected again. The commit leaves a quorum of that membership with a newer log than any earlier term's uncommitted successor,
   and by the first fact the successor's quorums intersect it.

A joint membership has only one successor, which the leader appends by itself, so it ends even if the target has changed or the leader has none. No other change starts meanwhile.
Commits, elections, confirmations and the majority time all use `Membership.computeMajorityValue`. The other rules that count voters:

| Rule | With a joint membership |
|---|---|
| A unanimous election | Needs all voters of both halves |
| A restored voter [skips a term](bugs/restored-node-votes-twice.md) if the confirming majority can omit a candidate | {L, F} can, so it skips one |
| The backlog delay, and the full disks of a majority | Count the union. They affect admission only, for about one commit |

## Checks

`ReplacementRandomFaultTest` changes the target under random faults, and loses one node for good at a random step. Of 100 seeds, 16 fail with two single changes, and 7 if a joint membership counts only the new voters.
That second mutation passed every seed until the test cut the group into halves; isolating single nodes never forms two majorities.

## Limits

- A group below format version 5 makes two single changes.
- A leader that has no target yet, just after its election, promotes a learner by a single change.
- If S and one of L and F are both lost for good before the replacement ends, the group needs a promotion, as it did before it began.
