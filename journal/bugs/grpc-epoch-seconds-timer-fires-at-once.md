# A gRPC due time in epoch seconds was delivered at once

- **Found by:** an independent model that tested clients and connectors.
- **Cause:** the adapter converted a time before March 1973 to no delay.
- **Fix:** it passes the time on, and the native message builder refuses it. Remoting keeps RocketMQ's behavior, as its page states.
- **Test:** `RepeatedSendTest.dueTimeInEpochSecondsIsRefused` in `grpc-tests`.
- **Cost:** an application that passed such a time now gets an error.
