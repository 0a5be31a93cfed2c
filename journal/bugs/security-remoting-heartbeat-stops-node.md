# Heartbeats stopped a node

- **Found by:** an independent model that tested security.
- **Symptom:** 26 heartbeats with a client id of 8 MB exhausted the heap.
- **Cause:** A session kept its strings without a limit or a budget.
- **Fix:** A client id has at most 1,024 characters. `SessionBudget` counts groups and subscriptions beyond 8 KiB for each connection.
- **Test:** `SessionLimitsTest.longClientIdIsRefused` and `largeSessionsShareABudgetThatSmallOnesDoNotNeed`.
  Each fails without its part of the fix.
- **Elsewhere:** Lock requests set the id through the same method.
- **Attempts and cost:** While others fill the budget, a new client with over 8 KiB of subscriptions is refused.
