# A recall timed out while the controller had no majority

- **Found by:** An independent model that tested producers. [The recall of a retry's timers](history-recalled-timer-delivered.md) caused it; no release has it.
- **Symptom:** Every broker group had a majority, but 12 of 24 Remoting recalls timed out.
- **Cause:** The search for a timer's copies, and each page of its candidates, first waited 2 to 4 s for the controller's metadata.
- **Fix:** A recall waits for the controller once, for at most 250 ms, and then searches by the node's cached metadata.
- **Test:** `RecallHandleTest` in `rocketmq` failed before.
- **Elsewhere:** gRPC recalls share the code. Transaction checks [already use the cache](grpc-checks-slow-without-controller.md).
- **Cost:** By reading, if the controller is slower than that, a recall does not search a group or queue that its node has yet to learn of.
