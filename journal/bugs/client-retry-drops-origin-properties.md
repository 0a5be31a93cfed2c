# A retried dead letter lost its origin

- **Found by:** an independent model that tested the Java client.
- **Symptom:** The second attempt had no `pomelo.origin.*` property.
- **Cause:** The copy overwrote them, and the delivery removed them.
- **Fix:** Copies store them as `pomelo.origin.previous.*`, and the delivery of a retry restores them.
- **Test:** `FailureCopyTest#retryOfADeadLetterKeepsItsOriginProperties`.
- **Elsewhere:** The gRPC and Remoting adapters and `dead-letter add` use the same functions.
- **Cost:** Only four earlier origins are kept, which bounds the size.
