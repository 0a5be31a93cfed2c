# The check of a 4 MiB half message never reached a Node.js producer

- **Found by:** An independent model that tested producers.
- **Cause:** A check contains the message, and that client ends its stream at a response above 4 MiB.
- **Fix:** Its half message is refused if it is within 1 KiB of that limit.
- **Rejected:** A check without the body could be answered wrongly.
- **Test:** `RepeatedSendTest#halfMessageIsRefusedIfItsNodeJsProducerCannotReceiveItsCheck` in `grpc-tests`. The reproducer expects the acknowledgement, and now ends in a harness error.
- **Second case, fixed:** Such a message of a Java producer was checked at a Node.js producer of its topic. A check above the limit now goes only to other clients.
  `CheckStreamTest#checkAboveTheLimitOfNodeJsGoesToAnotherProducer` failed before.
