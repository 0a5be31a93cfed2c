# Security

The problem: anyone who reached a port controlled the cluster. The fix had to work with the controller down, give the
RocketMQ port the same rules, and add nothing per message to an unsecured node. The options below were compared by
reasoning; only the last section reports runs.

## How clients authenticate

| Option | Verdict |
|---|---|
| Client certificates | RocketMQ's ACL and browsers need a name and a secret anyway, and revocation needs a replicated list anyway |
| SCRAM | Its benefit is that nodes store no secret, but a RocketMQ signature is an HMAC with the secret itself |
| A random secret inside TLS | Chosen. One round trip and one SHA-256 per connection; 192 random bits need no slow hash |

`admin` is defined by a hash in each node's files, not by the controller: `bootstrap`, `replace-node` and `add-group` talk
to empty nodes. Letting a replicated entry override that hash was rejected, because an erased node would accept the old
secret again.

Credentials travel in the metadata, which already reaches every group's log. The whole table is copied on each change,
hence its limit of 256 KiB. Updates are encoded for a recipient. The cache of encoded updates was written at the same time
without that distinction, and would have served a node's copy to a client; it now has separate entries.

## Where permissions are checked

One exhaustive switch per protocol runs before any handler, so an unclassified request type does not compile. Three kinds
of request cannot be decided there:

- **Sends** name queue ids. A network thread tests each against a bit set per credential. Ids are never reused, so the set is
  rebuilt only when it lacks one, not for each metadata version. Refusing the whole batch was the first design, but a batch
  mixes topics, and the client would abandon its whole window. Denied records are instead marked, and rejected by apply like
  those of a deleted topic. They take log space, which counts toward the sender's quota.
- **Decisions** name log positions. A lookup at admission would miss a transaction that is proposed but not applied, and
  positions can be predicted. The command therefore carries the permitted producer groups, and apply compares them.
- **Timer handles** name no topic, and apply reads no file. Signed handles would need a cluster key and longer responses.
  The leader instead reads the record's header, unless the credential may produce everywhere.

Session and membership ids are predictable too, so one that the replica has not applied is refused. Streams are the
exception: a follower normally accepts one before it has applied the join, and refusing would send new consumers to the
leader. They are checked again when they gain queues.

Revocation closes connections. Checking each delivery instead would cost time per message, and would still have to find
check credits and waiting pulls.

## Quotas

Pausing reads is cheaper than refusing, but a client has one connection per node for sends and heartbeats, and closes it after
3 s of silence. A send over its quota therefore gets `OVERLOADED`, which clients already retry with a backoff. The price is
that the batch crosses the network again.

## TLS

Nodes use BoringSSL through Netty, which encrypts direct buffers without a copy to the heap. The client library uses the JDK,
to stay small. Bouncy Castle only writes certificates, and a node never loads it.

## Runs

Single, short runs on a busy machine, unpinned. They show that the paths work, and do not measure the cost of TLS.

| Run | Result |
|---|---|
| `flash-sale` over TLS at 20,000/s for 10 s | Acknowledgement p99 3.8 ms; no violation |
| 10,000 clients over TLS at 3,000/s, default limits | No refused connection; p99 2.2 ms; at most 473 MiB resident |
| Unsecured nodes with `-Xlog:class+load` | No class of Netty's or the JDK's TLS, BoringSSL or Bouncy Castle is loaded |
| docs/security.md on three network namespaces, then `replace-node` to a fourth | Worked as written. Connecting by an address that the certificate lacks was refused |

The tests found one defect: a reader without permission retried until its start timed out, and then reported a missing
majority. It now stops with `PERMISSION_DENIED`. The namespace script killed its nodes while a generator was still waiting for
271 timers, which it reported as undelivered. The same workload on a secured cluster that stayed up had no violation.
