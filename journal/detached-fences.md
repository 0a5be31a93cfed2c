# Split fences across moves

## Problem

The holder of a Remoting lock may have buffered messages of keys that a split gives to a child. A fence keeps the child from being locked until they are committed.
It ended by the parent's lock and watermark, so both queues had to stay in one group, and a move waited for the listener
([orderly-consumer-blocks-removal](bugs/orderly-consumer-blocks-removal.md)).

**Invariant.** A child is locked only after the parent's holder has been seen to commit its buffer or to lose its lock, in whichever groups the two queues are.

## Decision

A handover *detaches* each fence whose queue or parent moves: it then names the parent by its index in the topic, which moves and splits keep.
The leader that stores it asks the parent's owner every 500 ms, and logs its end. The holder's final commit ends it at once, as before.

| Rejected | Why |
|---|---|
| Let the fence expire | The listener may still be handling the child's keys |
| Renew the fence with the parent's lock | An outage of the child's group would end it while the holder keeps the parent |
| Ask only when a lock is refused | A fence also rejects other clients' commits, so it must end when nobody locks any more |
| Ask with `GET_OFFSETS` | It does not name the holder. A successor that fails on the parent would keep the child fenced |
| Refuse the holder's renewal | A stock client keeps its buffer, and continues once it has the lock again |
| Keep the fence attached if both queues move together | A second path, which saves only a request to the group itself |

A late answer is harmless: a holder that regains its lock after the fence has ended could always do so.
