# A poll that ended during the join hid a refused filter

- **Found by:** the full test suite on a saturated machine.
- **Symptom:** A simple consumer with a conflicting filter got an empty response instead of an error.
- **Cause:** The poll ended after its await duration, although the leaders had not yet answered the node's member. A refusal between two polls reached no client.
- **Fix:** Such a poll waits for the result of the join, until shortly before its deadline. A filter also counts as accepted once one leader has delivered a message.
- **Test:** `FilterChangeTest#pollThatIsShorterThanTheJoinGetsTheRefusal`.
- **Elsewhere:** A push consumer polls continuously, and gets the refusal without that.
- **Cost:** While a broker group has no leader, an empty poll of a new subscription can take its request timeout longer.
