# An adoption dropped a backlog that only the restored cluster had expired (partly fixed)

- **Found by:** An independent model that tested [the fix](adoption-resends-cancelled-timers.md) that caused it.
- **Symptom:** A subscription began after the backup, so the restored cluster expired its 88 messages. The adoption sent none, and listed nothing.
- **Cause:** That fix skipped every record that the cluster had ever had.
- **Fix:** A record that the cluster no longer has is skipped only if it is a timer that is not due, or a timer or transactional message of a topic whose subscriptions the cluster has had throughout.
- **Wrong guess:** That rule held trivially for a topic without subscriptions, whose fired timers a further test lost after a change of its retention. Such a topic must also have the same settings.
- **Open, and a loss that 0.4.0 did not have:** If the operator makes the settings equal again before the adoption, as the finder's script does, its 108 fired timers are still dropped without an omission.
  Comparing the topic's version instead of its settings should fix that; it is not tried. `AdoptionCommandTest#expiredTimersAreSentAlthoughTheRetentionIsEqualAgain` is expected to fail.
- **Limit:** With a newer subscription, a cancelled timer that is due is sent, and counted in `omissions`.
- **Test:** `AdoptionCommandTest#backlogThatOnlyTheClusterHasExpiredIsSent`, which failed without the fix.
