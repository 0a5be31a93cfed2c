# Queries while a group has no majority

## Problem

Every console page except the overview, and `message find`, read all broker groups, and failed after the request timeout if one
had no leader. Even a search for one key needs all groups, because timers, transactions and RocketMQ lookup keys can be in any.

## Options

The first three were rejected by reasoning, and not built.

| Option | Result |
|---|---|
| Omit a group when its request times out | Each page would wait 5 s, and each search 10 s |
| Use a short timeout | Omits a busy group, or one in an ordinary election |
| Use the overview's node roles | Needs the `monitor` permission, which a user of `message find` may lack |
| Probe the leader for 300 ms, then the nodes; wait for an election only if a majority answers | Chosen |

A healthy cluster pays one empty request to each leader. With two nodes of one of two groups killed, the pages of `ConsoleOutageTest`
loaded in 0.7 to 1.0 s over TLS. With two nodes stopped by SIGSTOP, `message find` took 4.4 s, with the JVM's start. Both are
single runs on a shared, busy machine.

## A wrong guess

The probe alone seemed sufficient. The first browser test failed right after the kill: the probe passed, most likely because the
surviving node still led, and the query then timed out. A read that times out now also adds its group to the missing ones.

## Decisions

- `ReachableGroups` exposes only queries. A reset or a deletion that skipped a group would be wrong.
- `message find` [exits with 1](bugs/find-succeeds-with-partial-result.md) if a group is missing. It prints no empty list then, since that reads as proof of absence.
