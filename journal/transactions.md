# Transactions

## Problem

A producer fleet restarts at 40,000 transactions a second with 3% undecided, and returns 30 s later. Checks
must not slow other sends, a decision must be final, and `OrderPaid` must not overtake an `OrderCreated`
whose commit was lost.

## Options

These were compared by reasoning, not by measurement.

| Question | Options | Choice and reason |
|---|---|---|
| Where a committed body lives | Copy it into the target queue; index the half message | Index it. A decision is 9 bytes in the log whatever the body size |
| Transaction id | Client-generated id; log position of the first record | The position. It is unique, the same on all replicas, costs no bytes in the record, and a retried batch returns the same one |
| Open table | One object per transaction; rows in `long[]` pages | Rows: 72 bytes per held message and 48 per transaction, and nothing for the collector to trace |
| Order by next check time | Heap; one FIFO per backoff delay | FIFOs. There are seven delays, so each FIFO is sorted already, and the 97% that are decided in time are dropped at the head with no removal cost |
| Backoff while no producer is connected | Count the attempt; hold the transaction as due | Hold it. Otherwise a returning fleet would wait out the longest backoff |
| Memory of decisions | Hash table; sorted chunks | Chunks of 4,096. Only retries look a decision up, so 8 bytes each and no hashing wins, and a checkpoint encodes the immutable chunks off the replica thread |
| Window of that memory | Time; count | The last 1,048,576 decisions. A count is the same on every replica and bounds memory. It lasts 26 s at 40,000 a second and 10 minutes at one group's share of the peak |
| Key in a check | Keep it in the table; read the record | Read it, in batches on the cold-read threads. A failed read sends the check without the key, since checks resolve by id |

## Mistakes

- The first plan answered `SESSION_EXPIRED` and `SESSION_FENCED` before the log, to save a write. A deposed
  leader does not know the sessions that its successor opened, so it would have told a producer to open a
  new session without fencing the old one, and two batches of one key could have been reordered. Only
  retryable refusals are given before the log.
- Limits on held messages were first going to follow the memory budget during apply. Replicas with different
  budgets would have diverged. Budgets now act on admission only; the per-key limit is a constant.
