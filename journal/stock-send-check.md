# An independent check of stock clients' sends, recalls and transactions

A model that wrote none of the connector ran client 5.5.1 (Remoting) against real processes with a `memory-budget` of 256 MiB. The check was short.

| Scenario | Runs | Result |
|---|---|---|
| One `Message` object sent 40 times, every fourth recalled at once | 3 | Every recall succeeded, and 30 timers remained |
| 300 asynchronous timers without a key, with one body and due time, in a recreated topic; 290 recalled | 2 | Every recall succeeded, and 10 timers remained |
| 12 threads with keyed sends, timers, recalls and transactions; one leader killed, another paused | 7 | No recalled timer or uncommitted half message arrived, and nothing acknowledged was missing. One run stored an unacknowledged send behind its successor |
| The same workload while a group lost its majority | 2 | No violation |
| Rolling upgrade of one group from 0.3.0, with 30 timers each before, during and 8 s after it, all recalled afterward | 1 | In each phase, the 20 with a new message id succeeded, and the 10 with an id of 20 ms failed with code 7400 |

All but the last are `SendHistoryTest`.

## Findings

- **A late send with the default timeout.** See [remoting-delayed-send-stored-late](bugs/remoting-delayed-send-stored-late.md). The test's first version required
  the order of all stored sends, which is what P1 says of unknown ones. It now requires that of the first copies of acknowledged sends, and
  `RepeatedSendTest#retryAtTheEndOfItsTimeoutIsNotStoredBehindItsSuccessor` has the stricter assertion as an expected failure. Restore it with the fix.
  Four further runs that logged born times did not reproduce the failure.
- **Tracking begins up to 30 s after the upgrade.** Timers that were sent 8 s after their group had reached version 4 had untracked handles. By reading, a node takes the version from
  its `LeaderClock`, which it keeps for 30 s. Their recalls fail as unknown, which is safe, and the manual now gives the delay. Half messages take the same path.

## Not checked

gRPC clients, client 4.9.8, responses that a proxy drops, one-way and batch sends, `add-group`, a full `send_attempts` share, and whether a send with a refusal's code is ever delivered.
