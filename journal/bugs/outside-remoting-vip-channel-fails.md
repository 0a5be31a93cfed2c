# Remoting clients with `vipChannelEnabled` could neither send nor receive (partly fixed)

- **Found by:** an independent model that used the package as an outside user.
- **Cause:** such a client subtracts 2 from the port in its route, which by default gives the native port.
- **Fix:** `VipChannelDetector` recognizes a Remoting frame there, and moves the connection to the adapter's thread. Producers work.
- **Failed attempt:** that does not suffice for consumers. They send heartbeats and pulls to the RocketMQ port, but member queries, offsets and locks
  to the other one. An offset request has no client id, and the adapter keeps membership and reset state for each connection. Answering the member
  query anyway would let such a consumer run without those guards.
- **Open:** consumers; a `rocketmq-port` other than `client-port` + 2; and io_uring, whose channels cannot change threads.
- **Test:** `ClientOptionTest`, whose consumer case is expected to fail.
- **Cost:** a native connection gets its handlers at its first frame header. The native port accepts Remoting requests, with the same authentication.
