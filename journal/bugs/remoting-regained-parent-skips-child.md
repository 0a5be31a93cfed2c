# A Remoting consumer that regained a split's parent skipped the child's messages

- **Found by:** An independent model that tested stock clients.
- **Reported as:** `stock-regained-parent-skips-child`.
- **Symptom:** A push consumer had buffered a backlog from before a split. Another member finished the parent and left. When the first regained it, the child's offset jumped to the end, and about 250 of 600 messages reached no listener.
- **Cause:** `ServedOffsets` took every commit within a served run for the client's own work. The client had discarded its buffer, and had only adopted the group's offset. A reset of the parent and a lite-pull seek had the same effect.
- **Fix:** A commit counts in a child only if the client can have reached it by no other way than handling its buffer. An offset query or a seek empties the served runs. Before a child's commit is sent, the parent's watermark is read, and must not exceed this connection's proven commits.
- **Wrong guess:** Clearing the runs at each query, reset, seek and unlock is not enough. A push consumer sends its first pull to the follower that it last used, which has seen none of those requests. Removing the runs would also have dropped the final commit that lifts the children's fences, so an unproven commit is sent with an empty range.
- **Tests:** `ChildCommitScenarioTest`. Four of its cases failed without the fix, among them seeded handovers between two members and two nodes.
- **Cost:** One read at the parent's leader for each flush, until the buffer from before a split is handled. The child repeats that buffer if the same client's commit through another node has raised the watermark first.
- **Remaining, by reading:** A follower that learns of a split only after the queue has been lost and regained has taken the adopted offset as proven.
