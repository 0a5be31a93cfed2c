# A recorded gRPC signature never expired

- **Found by:** A model that read the documented limits of security.
- **Symptom:** A signature with a date of any age authenticated calls until its secret was retired.
- **Cause:** It covers only `x-mq-date-time`, which `CallAuthenticator` did not compare with a clock.
- **Fix:** A date more than seven days before the group's is refused. The check waits for a majority's clocks, so one node's wrong clock refuses nobody.
- **Why seven days:** The Java client 5.2.2 signed `20270110T094745Z` and `20270111T114746Z` one second apart, in the zones UTC-12 and UTC+14. By their sources, the Go, Python and C# clients also send local time with a `Z`.
  So no limit below 12 hours is possible, and the simulator's clocks differ by up to four days. All clients sign each call anew.
- **Exempt:** Dates before 2021, because C# formats the date in the culture's calendar, and unknown formats. A replay cannot change the signed text.
- **Test:** `CredentialRevocationTest#recordedGrpcSignatureExpires` failed without the fix. `CallAuthenticatorTest` has the formats.
- **What remains:** A replay within eight days (`CallAuthenticatorTest#signatureOfTwoDaysAgoIsRefused`, an expected failure), and before an adapter's first comparison of clocks.
  Refusing a repeated signature is impossible, since all calls of one second have the same.
- **Cost:** A client whose clock is over a week slow is refused, with that cause.
