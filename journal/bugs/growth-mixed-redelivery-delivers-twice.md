# A redelivery of letters of several topics delivered some twice

- **Found by:** A model that reviewed the fixes of `drop` topics, by reading. It was then reproduced in the simulator.
- **Symptom:** If one topic's originals were refused, because of a filter or the policy `drop`, another topic's letter arrived as its original and
  as a copy. If the command failed instead, that letter was delivered and stayed listed.
- **Cause:** The fallback treated a batch as a whole, although each topic and broker group has its own request.
- **Fix:** After a failure, the letters whose originals have become unacknowledged are resolved. Only the others are copied, or stay listed.
- **Test:** `OperatorCommandScenarioTest#redeliveryCopiesOnlyTheLettersWhoseOriginalsAreRefused` and `#failedRedeliveryListsOnlyTheLettersThatItDidNotDeliver`.
- **No bug:** A request with an unknown outcome keeps its letters listed, so repeating the failed command may deliver them twice. Delivery is at least once,
  and resolving them instead could lose them.
