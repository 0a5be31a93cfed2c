# Changes after 0.4.0 kept its format version

- **Found by:** reading the changes against 416b3305, and an independent model that tested the core. No release had it.
- **Symptom:** A node could not open the data of 0.4.0, and exited with "Array index out of range". The fixture of version 4 hid that, because the changed code had written it.
- **Cause:** The changes were written while version 4 was taken to be unreleased.

| Kind | Changes | Fix |
|---|---|---|
| Other effects of the same command | Interleaved queue assignment, regrouped ranges, the second cut of an alignment, a repeated half message's born time, the check of `leader-zone` | They apply from version 5, so a replay decides as 0.4.0 did |
| New commands and state | Announced splits, three cluster settings, pipelined attempts, unique keys and their index, the groups that an address has left | They need version 5. Below it, sections and moved states have the bytes of 0.4.0 |
| Appended fields | `NodeReport`, `LIST_NEEDED_HISTORY`, the response to `RESERVE_QUEUES` | Optional when read |
| A new request | `NARROW_KEY_SEARCH` | A refusal excludes no offset |
| Features | The pause of subscriptions, topic statistics | Removed |

- **Test:** `ReleasedDataTest` and `ReleasedRegionsTest`, whose fixtures the package of 416b3305 has written. The simulator's upgrades now start at version 3 or 4.
- **Cost:** These fixes take effect only with `finalize-upgrade`. The first search by key in an older topic reads its messages to index them.
- **Not covered:** The simulator runs this build at an older version, so it cannot notice an effect that lacks its condition. Only a run beside the released nodes can.
