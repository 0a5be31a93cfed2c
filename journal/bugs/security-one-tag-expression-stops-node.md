# One tag expression stopped a node

- **Found by:** an independent model that tested security.
- **Symptom:** An expression of 5.4 million terms exhausted the heap.
- **Cause:** Its length had no limit.
- **Fix:** Every `FilterExpression` has at most 65,536 characters.
- **Test:** `SessionLimitsTest.longTagExpressionIsRefused`.
  It fails without the fix.
- **Elsewhere:** Heartbeats, pulls and gRPC subscriptions use the same record.
