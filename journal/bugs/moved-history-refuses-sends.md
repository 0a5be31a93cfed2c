# Moved history counted as young, so its topic refused sends for its `min-retention`

- **Found by:** an independent model that tested limits.
- **Reported as:** `limits-moved-history-refuses-sends-for-min-retention`.
- **Symptom:** During `remove-group --await-retention`, every send to a topic got `BACKLOG_QUOTA_EXCEEDED` until `min-retention` after the handover, although all its history was older than that.
- **Cause:** For a moved queue's prefix, `min-retention` counted from the activation.
- **Fix:** The quota, early expiry and the size limits use the original times, as `retention` does. A background search finds that position in each prefix. Until its first result, expiry keeps the prefix and the quota omits it, or each new leader would refuse sends.
- **Tests:** `MoveSpaceTest`, which also checks that young moved history stays and takes the quota.
- **Limit:** If a new leader's search needs an unavailable source, the whole copied prefix counts as young until the source returns.
