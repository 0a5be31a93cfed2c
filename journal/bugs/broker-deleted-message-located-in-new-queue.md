# A deleted topic's message was located in a later queue with its id

- **Found by** a model that read the code.
- **Symptom:** `LOCATE_MESSAGE` returned the queue of another topic, and checked the permission on that topic.
- **Cause:** `InspectionService.getLocation` ignored that queue ids are reused.
- **Fix:** It compares the record's position with the queue's creation.
- **Elsewhere:** The searches, the cancellation filter and publishing already did.
- **Test:** `RowReuseTest#messageOfADeletedQueueIsNotLocatedInALaterQueueWithItsId`.
- **Cost:** None.
