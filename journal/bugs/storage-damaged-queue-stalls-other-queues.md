# One unreadable record stalled a consumer's other queues

- **Found by** an independent model that tested storage. With one record of `orders` damaged on all replicas, a consumer received none of 1,000 intact payments.
- **Cause.** The failed read closed the whole stream, and each new stream read that oldest record first.
- **Fix.** The queues of a failed read are read again separately. The unreadable one stops, and the stream closes once the others have
  caught up, or after 1 s. The client then tries another replica as before, so released clients benefit too.
- **Elsewhere.** Unreadable index entries take the same path. A fetch reads only one queue.
- **Test.** `StreamDeliveryTest#unreadableRecordStallsOnlyItsQueue`.
- **Cost.** With damage on one replica and a backlog in other queues, the client moves about 1 s later.
