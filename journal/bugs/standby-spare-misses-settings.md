# The standby's spares did not get the cluster settings

- **Found by:** A model that read the commands for two regions.
- **Symptom:** `log-level`, `max-connections` and `connection-idle-timeout` had no effect on such a spare until its region became the primary.
- **Cause:** A spare has no log, and the controller probes only the primary region.
- **Fix:** The response to `EXCHANGE_REGIONS` has the settings of the node's log. A spare adopts them from a node that is not fenced and knows the same failovers.
- **Test:** `StandbySettingsTest`.
