# A simple consumer that polled rarely got one message each time

- **Found by:** an independent model that tested as a new user.
- **Symptom:** With 20 s between polls of a topic, each returned 1 of dozens of due messages.
- **Cause:** Each poll started a new member, and was answered at its first offer.
- **Fix:** A simple consumer's poll waits up to 300 ms after a member's first offer for a full batch.
- **Test:** `DeliveryAttemptTest#firstPollOfAMemberReturnsSeveralMessages`.
- **Elsewhere:** Push consumers poll continuously.
- **Cost:** The first response of a member can be 400 ms later.
