# `dead-letter redeliver` resolved a letter and delivered nothing

- **Found by:** A model that reviewed the causes of other bugs, by reading; it was then reproduced on real processes.
- **Symptom:** After a change of the SQL filter, with one wrong clock. With `dead-letter add` after the change, it needed no wrong clock.
- **Cause:** The broker compared the letter's send time with the time of the change, and took a later letter for one that the filter accepts.
- **Fix:** A subscription with any SQL filter refuses the redelivery of an original, so the letter goes through the retry topic. The new client makes
  a broker of version 0.2 do the same.
- **Test:** `OperatorCommandScenarioTest#letterThatIsNewerThanTheFilterIsRedelivered`.
- **Elsewhere:** Tag filters are evaluated by the broker, and use no clock.
- **Cost:** An ordered group with an SQL filter must be running for its first redelivery, even if its filter never changed.
