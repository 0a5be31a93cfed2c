# Which clock decides

**Invariant:** a time on which a promise depends comes from the clocks of a majority, does not step back between two sends through one node,
and is read only from verified bytes. Six bugs broke it, each with one wrong clock, one pause or one flipped bit.

The broker takes that time from `BrokerContext.getGroupTimeMs`, and the connectors from `Gateway`. `ArchitectureTest` lists the classes that may
still read the local wall clock.

| Option for a connector that has read too few clocks | Result |
|---|---|
| Use the local clock | The bug: delays of 30 minutes ended at once |
| Wait for all peers | No delayed send while one node is down |
| Make every send wait for a majority | A node without its peers could not forward plain sends to a healthy group |
| **Make only relative delays, retries and checks wait** | Chosen. Two clocks that disagree wait 2 s for the third, and then the later one counts |
| Never let the time step back | One reading that is years ahead would stay. It is held for corrections of up to 2 s only |

The remaining reads of the local wall clock, by reading:

| Class | Effect of a wrong clock |
|---|---|
| `SendAge` | None: it receives the group's clock |
| `RecordIds` | It is clamped to the majority's time |
| `SubscriptionService` | The later of the two times counts, which can replay messages but skips none |
| `MovedCancellations` | A fast clock answers "not found" instead of "cancelled" for a timer of a deleted or moved queue |
| `TimerService`, `PurgeProposer` | It selects the buckets to prefetch or to purge. Firing uses the majority's time |
| `ArchiveService` | A fast clock can ignore a backup's pin when an empty store is changed |
| `LoadService` | The window of the load samples is too short or too long |

A wrong guess: the first scenario of the restart passed on the old code. Its node took the idle time for a pause, and `SendAge` then refused
the sends because of the wrong local clock. That was one more read to fix.
