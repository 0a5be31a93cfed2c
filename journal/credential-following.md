# Credentials on nodes outside the serving groups

## Problem

Four bugs had one cause: a node took its credentials only from its own log, or from the controller's probes, and kept them when those stopped.

**Invariant:** once a deletion, revocation or retirement has returned, the old right works on no node that the command has not named, and no recovery revives it silently.

The options were compared by reasoning.

| Option | Why not, or why |
|---|---|
| A removed node closes its RocketMQ port, or accepts only `admin` | Stock clients use it until their next route query, so their sends would fail and their timers be late |
| The node that serves a forwarded request checks the client | An adapter merges many clients into one session and one stream, and this leaves HTTP and the reads of a fenced node open |
| The controller pushes to every node that it ever had | It would have to keep their addresses forever, and a node that it cannot reach would still accept |
| **A node without a current log asks a member, and needs a lease unless it is a member itself** | Chosen. The member knows who holds its leases, so a command can wait for nodes whose addresses it lacks |

Members need no lease, since a group that is cut off must keep serving. A command names them. A group that a restore has excluded needs none either: the restored cluster may be at addresses that it lacks.

A fenced or excluded node may have changes that the serving groups lack. It enforces the intersection of the two tables, which revives nothing, and still lets an `--admin` credential run the recovery.

A removed node is waited for only once it has asked, which takes up to about a second after its removal, or after the end of a partition. A change in that time reaches it with the first answer.

## Rejoin

Two tables cannot tell a deletion in the old primary from a creation in the new one, so the merge needs the last shared table.

| Source of the shared table | Why not, or why |
|---|---|
| The fenced region's logs | They may have been trimmed |
| The controller's state | It needs a new checkpoint field, and would protect only from format version 5 |
| **A file on each node of the new primary** | Chosen. It is the table whose version is below the failover's term, in metadata whose version is not |

If no node has the file and the new primary has changed credentials, `rejoin` lists those that permit more than in the old primary.
