# A burst of elections raised no alert

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** Eight elections within a minute did not raise `PomeloFrequentElections`.
- **Cause:** `changes` counts at most one for each scrape.
- **Fix:** The rule compares the group's term with its minimum of 15 minutes.
- **Test:** A case of `monitoring/alerts-test.yaml`.
- **Elsewhere:** No other rule uses `changes`.
