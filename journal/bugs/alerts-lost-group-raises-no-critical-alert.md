# A group that was entirely down raised no critical alert

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** Only warnings fired.
- **Cause:** `PomeloGroupWithoutLeader` needed a series of the group.
- **Fix:** The last series of a target that is down counts as 0.
- **Test:** A case of `monitoring/alerts-test.yaml`.
- **Elsewhere:** The controller's rule has the same form. Its nodes are those of broker groups, whose alerts fire.
- **Attempts and cost:** The alert resolves after the group has been down for a day.
