# One in nine push consumers polled only one node

- **Found by:** an independent model that tested the gRPC connector.
- **Symptom:** Such a consumer got no timer while that node was paused.
- **Cause:** The Java client shuffles each assignment's address list.
- **Fix:** Three assignments have one address each. A fourth has the whole list, in case those three fail.
- **Test:** `ClientSelectionTest#pushConsumerIsAssignedEachOfThreeAddressesAlone`.
- **Elsewhere:** A producer's three attempts can still reach one node. Its queues keep the whole list, because a FIFO send tries only one queue.
- **Cost:** One more connection. While a node is down, the client logs a failed poll every second.
