# Migrating from RocketMQ

| Option | Why not, or why |
|---|---|
| Drain RocketMQ, and then switch | A stopped consumer group loses its backlog, and RocketMQ must run until its last timer has fired. |
| `consume` piped into `produce` | It sees neither timers nor offsets. |
| **A command that copies queues, offsets and timers through the stock client** | Chosen. It is a module of its own, so the server does not ship that client. |

RocketMQ keeps firing timers during the switch. A cut by due time would repeat or lose those near it, since firing is early by up to the
precision and late by any amount. Timers are tracked by message id instead: the system topics add them, and their arrival in a queue removes them.

Offsets cannot be computed, because Pomelo routes by `__SHARDINGKEY` and a send returns no offset. Each copy names its origin, and the command
searches each target queue for the first one that a consumer group has not consumed.

## Run

`MigrationTest`, from RocketMQ 5.5.1 to two broker groups, on a shared machine: 182,735 acknowledged messages, 3,307 timers pending at the switch,
applications stopped for 3.6 s, 34 redeliveries and no violation. The latest timer was 6.0 s late, including that stop, which the checker excuses.

The first run reported late timers for the consumer group that the test had stopped without telling the checker. The workload now declares that
period. The checker expects one offset for each message, so the test maps a message's first copy to its position in the source.
