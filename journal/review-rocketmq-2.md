# Second reading of the Remoting adapter, the Spring starter and name resolution

A model that had not written them read the changes since 0728fbfe to the adapter's `consumer` package, `MasterSelector` and `HostMonitor`, to `PomeloTransactions` and
`ListenerContainer`, and to `Connector`, `HostResolver` and `NameLookups`. It did not read the rest of `sdk/`. It found no lost or reordered message. These are by reading, without a test:

| Place | Finding |
|---|---|
| `BroadcastStarts.checkOwnOffset` | A client that does not answer within 10 s counts as having its own offset, so it starts a new queue at its end. Other failures rewind |
| `HostMonitor` | A connection that the node has stopped reading for lack of buffer space looks silent, which moves its host to another master |
| `PomeloTransactions` | One thread resolves all failed database transactions, and its insert can wait for a lock. The broker's check covers the delay |
| `ConfirmedOffsets` | It shares one consumer group's watermark with others. That is harmless only because a reused answer never reaches the code that reads it |
