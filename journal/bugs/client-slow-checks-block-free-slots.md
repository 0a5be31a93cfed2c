# Slow checks stopped the others while slots were free

- **Found by:** an independent model that tested the native client.
- **Symptom:** 85 of 128 slots were busy, and a further transaction was not checked in 30 s.
- **Cause:** Each broker group had a fixed share of the credits.
- **Fix:** While slots are free, each group gets up to 16 credits beyond its share.
- **Test:** `CheckBackTest.groupGetsCreditsBeyondItsShareWhileSlotsAreFree`.
- **Elsewhere:** Both connectors use the same `CheckResponder`.
