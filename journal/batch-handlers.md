# Batches and flushes

## Problem

With `flushBeforeAcknowledging`, all workers write to one buffer, but each flushed and acknowledged by itself. A failed flush discarded
the rows of the others, whose own flush then succeeded on the empty buffer. A lock inside the application's flush did not help.

## Flushes

| Option | Outcome |
|---|---|
| Exclude handlers during a flush | Not built: one hung call would stop every flush |
| Force `concurrency` to 1 | Not built: it silently slows existing consumers |
| One flush at a time for all workers' tasks, and no success after a failure | Chosen. With one injected failure, 0 of 3,000, 20,000 and 100,000 messages were lost |

The consumer cannot know what a failed flush has discarded, so it must terminate. `startBatch` has no shared buffer, and can retry.

## A failed batch

| Option | Outcome |
|---|---|
| Retry the same batch | Not built: one invalid message blocks up to 500 keys, or dead-letters them all |
| Bisect it | Not built: the halves would have to stay together across refetches and revocations |
| Retry each message alone | Chosen. It is the existing retry path. After an outage, the messages of failed batches cost one call each |

Batches have no linger setting. A worker takes what is ready, and another starts only for a full batch or at the 20 ms poll.
