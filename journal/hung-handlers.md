# Hung handler calls

## Problem

A handler call that never returned stopped more than its key, in five ways. A revoked queue was stopped until the call returned. A new
grant, after a reset or a lost lease, waited for every call of the old one. The key's backlog filled the prefetch budget. With
`flushBeforeAcknowledging`, the worker kept its earlier tasks. Closing waited forever. `describe` showed none of it.

[Key leases](key-leases.md) have since replaced the choices for a revoked queue and for the queue of a closing member.

## A revoked queue

| Option | Outcome |
|---|---|
| Release it after a timeout | Not built. The next owner runs the same key concurrently, so a late call can overwrite its successors' work. It also tends to hang on the same message |
| Move the queue without the key | Not built. It needs ownership of single keys in the replicated state, and a new format |
| Keep serving it until the call returns | Chosen. A grant is valid until its release, so the broker is unchanged. The cost is an uneven assignment: 5 and 3 of 8 queues in the test below |

A fixed drain timeout would never release a queue whose calls are all slow and overlap. It therefore doubles when a call that exceeded it
returns. That has a cost: after calls of length T, one later pause of that queue can last 2T.

Closing cannot keep the queue. It interrupts the calls after `closeTimeout` and ignores their outcomes, since a handler that swallows the
interrupt returns normally without having done its work.

## Closing

At first all of a closing member's queues idled until the last call returned, for up to 10 s, which makes their timers late.

| Option | Outcome |
|---|---|
| Keep serving the other keys of the call's queue, after a pause of 3 s | Chosen. It weakens the rule that `close()` starts no further call, but none starts once it has returned |
| Release the queue, and have its next owner wait with the call's key | Not built. It needs keys in the replicated state, older clients would ignore them, and a call that returns late would be repeated |
| A default timeout of 4 s, as long as a lease | Not built. More calls would be interrupted, and one that ignores the interrupt overlaps with the next owner's |
| Count the time that a call has already run | Chosen. A call that has hung for `closeTimeout` delays closing by 1 s |
| Release the drained queues first, with `BEGIN_LEAVE` | Chosen. It needs a replicated flag, or the assigner would grant them to the same member again |

If a handler or an error closes the consumer, no further call starts, since a handler that stops after N messages relies on that. The other
keys in the queue of a hung call then still wait for up to `closeTimeout`.

## The key's backlog

Dropping the successors of every slow call was the first design. If all calls are slow, that reads each message many times. They are
dropped only while the budget is exhausted and no task waits for a worker.

The event loop must then change a list that a worker is walking. The time slice alone looked sufficient, because a worker stops after
any call of 10 ms; but it can be descheduled between reading the clock and following the link. A compare-and-set between two messages of
one task closes that. Each task also costs one volatile write. Neither cost was measured.

## Checks

With one hung key, 1,000 messages/s of other keys and a second member, all 8 queues kept delivering with a lag of 0.

A temporary program sent 200,000 messages with 300 uneven keys to three nodes. Calls slept for up to 7 s or failed at random, the
prefetch limit was 128 KiB, and a member joined or closed every 3 s. No key ran concurrently or skipped a message.

| Handler | Slow calls | Failures | Duplicates |
|---|---|---|---|
| Single messages | 39 | 114 | 29 |
| Batches | 7 | 3 | 0 |
| With a flush | 43 | 99 | 0 |

In a later run of this kind, every duplicate was beyond the 1,024 acknowledged ranges that a commit holds ([review-client.md](review-client.md)).
A queue that keeps running during a slow call reaches that limit sooner.
