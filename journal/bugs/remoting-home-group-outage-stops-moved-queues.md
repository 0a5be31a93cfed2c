# The outage of a home group stopped the queues that had moved away

- **Found by:** the reproducer of [remoting-finished-predecessor-blocks-locks](remoting-finished-predecessor-blocks-locks.md), on 03d67568.
- **Reported as:** `history-moved-queue-needs-former-group` and `stock-former-group-outage-stops-moved-queue`.
- **Symptom:** After `add-group`, group 0 lost its majority. An orderly consumer got 0 of 20 timers of the queues that had moved to the healthy group 1.
- **Cause:** A moved queue keeps its broker name, so its requests go to a node of the home group. Four things there depended on that group.

  | Dependency | Fix |
  |---|---|
  | Each pull needs the members' filters, which `SharedFilters` loaded only from the node's own group | While those are outdated, it uses the filters of the queue's owner, whose nodes also get the heartbeats |
  | A consumer group's commits form one batch for all owners. One owner's timeout failed the others' unlocks, offset queries and synchronous commits, and delayed each later batch | A caller fails only for its own queues, and `OwnerOutages` skips an owner until it answers again |
  | A lock request for queues of both owners exceeded the client's 1 s, after which the client closes the connection | Each owner's locks are renewed separately, and the request gets an error after 850 ms. The client then renews single locks when it needs them |
  | With all home nodes down, the route's master was dead | Another owner's node becomes the master, for clients that name the broker in their requests |

- **Rejected:** A lock response with only the healthy owner's queues. The client stops pulling the omitted ones until its next renewal, so an election would make timers up to 20 s late.
- **Test:** `HomeGroupOutageTest`. No test asserts the lock request's error. Its failures with client 4.9.8 were [another bug](remoting-slow-offset-query-stalls-pulls.md).
- **Limits:** A Java client before 4.9.5 keeps the dead master, since another group's node would take its requests for those of its own broker. A client finds the new master only at its next route query.
  Uncached pulls of all owners share 64 reads on a node, so more pulls than that of an unavailable owner delay the others (from reading; not run).
