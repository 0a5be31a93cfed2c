# A short `closeTimeout` interrupted before the documented second

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** With 100 ms, a call was interrupted after 130 ms.
- **Cause:** Only one of two deadlines had the minimum.
- **Fix:** The builder raises the timeout to 1 s.
- **Test:** `HandlerPoolTest.closeWaitsOneSecondDespiteAShorterTimeout`.
- **Elsewhere:** All close deadlines read that option.
