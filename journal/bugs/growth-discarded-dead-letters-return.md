# `dead-letter discard` brought discarded letters back

- **Found by:** An independent model that tested growth and the operator's commands.
- **Symptom:** After two successful discards of 600 letters each, 176 of the first were listed and redelivered.
- **Cause:** The editor checked only that the request's own highest offset had survived the limit of ranges.
- **Fix:** It also requires the highest stored offset. The leader checks that at every format version, and apply from version 3.
- **Test:** `RangeLimitTest#acknowledgementThatWouldEvictARangeIsRefused`.
- **Elsewhere:** Redelivery already refused to reach the limit.
- **Cost:** The second discard now fails, until older letters are resolved.
