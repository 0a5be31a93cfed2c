# A gRPC simple consumer waited at a removed node while another had its timers

- **Found by:** a recorded history of `remove-group` with stable addresses, without a fault.
- **Symptom:** Timers were 9.2 s late with an await duration of 10 s, once the traffic paused.
- **Cause:** The consumer polls a node of each group in turn, and a node borrows the messages that wait at the others. Nodes announce those only to the topology's nodes, and have no address to borrow from a removed one.
- **Fix:** A removed node ends such a consumer's polls at once and leaves the consumer group. Routes omit its address from the readable queue, unless the client has no other.
- **Test:** `StableAddressTest#consumersLeaveTheRunningNodesOfARemovedGroup` in grpc-tests, seen failing before.
- **What failed:** The first test passed without the fix. A node keeps asking a lender for 1.5 s after each loan, so only a pause shows the bug.
