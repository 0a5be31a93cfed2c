# A new leader applied the capacity of its earlier term

- **Found by** an independent model that read the retention code.
- **Symptom:** In a unit test, the capacity behind the automatic quota stayed low after space had been freed.
- **Cause:** `GroupCapacity` updated it only on a leader with enough space, and a new leader's first scan can precede that.
- **Fix:** It rises with the local capacity in every role. It also [no longer decides what is dropped](broker-temporary-files-drop-unconsumed-messages.md).
- **Test:** `GroupCapacityTest`. Without the fix: "expected: 1000L but was: 300L".
