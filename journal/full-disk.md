# A full disk

ENOSPC in an index, checkpoint or log write stopped the node, and the only reserve was a share of the budget, which an unrelated
file takes as easily as any other space.

| Option | Result |
|---|---|
| Sleep and retry in the I/O thread | Rejected: it blocks the deletions on that thread, and the simulator has one thread |
| Abandon the checkpoint or index write | Rejected: the catalog already lists a journal write when it is submitted |
| Keep the task at the head of an ordered queue, and resume it after shortening a reserve file | Chosen: one mechanism for every writer |

Preallocation must not take all of the reserve, or the log accepts entries whose checkpoint can never be written. It gets half, and
space that returns refills the other half first.

Three real processes on a 700 MiB tmpfs that `dd` had filled refused a send, committed a transaction, fired a timer, delivered,
restarted with no free byte, and accepted sends once the file was deleted. That run also showed that an unrelated file made every
acknowledged message expire, although a log of less than one segment could free nothing. The last segment is now exempt.
