# A queue had no member for 20 s if its master died during a rebalance

- **Found by:** `LeaderFailureTest`, once, in a full run of the suite on a busy machine: timers of one queue were 21.5 s late.
- **Symptom:** The client's log shows that one member released a queue, and the other was told to rebalance. The master was killed before that member had the list of members. It locked the queue at its next periodic rebalance.
- **Cause:** A client does not repeat a failed rebalance, and nothing asked it to once it had the new master.
- **Fix:** A node tells a consumer to rebalance when it sends it a route with another master, as it already did for [new queues](remoting-new-queues-wait-for-rebalance.md).
- **Limit:** By reading, the name server's connection must have heartbeats, and with stable addresses the route does not change.
- **Cost:** One more rebalance for each topic and change of master.
- **Test:** `MasterChangeTest`, which failed without the fix. It checks the notification, and not the stock client's race. A first version in the simulator could not pass, since its nodes report no RocketMQ address.
