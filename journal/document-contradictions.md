# Contradictions between the documents of 0.4.0

A model that listed the manual's promises found 22 pairs of statements that disagree. No promise was weakened to settle one.

| Subject | Result |
|---|---|
| A single message that PostgreSQL has rolled back | [Product fixed](bugs/spring-single-message-acknowledged-after-rollback.md) |
| The broadcast lite-pull consumer's skip, which the README omitted | [Product fixed](bugs/remoting-broadcast-lite-pull-skips-child.md) |
| Five replicas, and a restored node's second vote | [Product fixed](bugs/restored-node-votes-twice.md). The recovery guide now covers five |
| A backup into the store fails with its copying node | [Product fixed](bugs/archive-backup-fails-with-copying-node.md). The recovery guide says that uploads are referred to |
| A draining group deletes acknowledged messages despite `--min-retention` | [The default is fixed](bugs/remove-group-deletes-retained-messages.md), and the explicit option respects that limit |
| Timers and order across a split | Timers are [fixed by `split-delay`](bugs/remoting-timers-late-after-rebalance.md). A selector's order remains [a bug](bugs/remoting-growth-reorders-selectors-and-broadcasts.md), to which the guarantees refer |
| A failed send is "never out of order" | [Fixed for gRPC](bugs/grpc-failed-send-stored-behind-successor.md). An [interrupted Remoting send](bugs/remoting-delayed-send-stored-late.md) remains a bug, to which the guarantees refer |
| Timers within 5 s after three crashes, or 19 s | [A bug](bugs/broker-timers-late-after-cold-restart.md) on saturated machines, to which the guarantees refer |
| Lateness for gRPC (13, 15 or 22 s), and after a node's loss (35 or 96 s) | Text: the figures stand only in the known issues |
| The broker "never decides"; checks start after 3 s; whose clock converts a delay | Text: the guarantees state what differs for RocketMQ's clients |
| Broker groups "exchange no messages" | Text: they do for moves and forwarding |
| Repeating a failed reset | Text: the controller finishes it |
| Health's exit code | Text: two causes leave it at 0 |
| A credential for `/proxyz` | Text: it needs none |
| 75 or 60 s for a stop | Text: 60 s suffice, and the systemd unit allows more |
| Ids "through every change" | Text: except in clients of 0.3.0 |
| The migration's queue count | Text: check the count after the creation |
| Who raises a format version | Text: `finalize-upgrade`, above version 3 |
| 32 or 40 bytes for an index entry | Text: 40 |
