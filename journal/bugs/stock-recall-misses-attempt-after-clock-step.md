# A recall missed a late attempt after the client's clock was set back

- **Found by:** the simulator's fixed seeds. A client's clock stepped back between two attempts of a send. The second was recalled, and the
  first then arrived through another node and was delivered.
- **Cause:** a recall's fence took an attempt with a later born time for another call, although its request id was earlier.
- **Fix:** from format version 5, such an attempt counts as overtaken, so it is stored only if its client still answers a probe. At version 4,
  the documented assumption of a clock that is not set back remains.
- **Test:** `AttemptTrackingTest.earlierRequestWithALaterBornTimeThanARecalledOneNeedsAProbe`.
