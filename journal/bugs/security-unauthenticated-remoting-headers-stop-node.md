# Incomplete Remoting frames without a credential stopped a node

- **Found by:** an independent model that tested security.
- **Symptom:** 600 connections that sent 36 MB in all exhausted the heap of a secured node.
- **Cause:** The decoded header of each incomplete frame was retained, with any number of fields, outside every budget.
- **Fix:** A header is decoded only for a complete or refused frame, and has at most 128 fields. Incomplete headers count toward the budget.
  Before authentication, only 4 KiB are exempt from it.
- **Test:** `RemotingConnectionTest.headerWithThousandsOfFieldsClosesItsConnection` and `incompleteHeadersCountTowardTheBudget`.
  Each fails without its part of the fix.
- **Elsewhere:** The binary header had the same mistake.
