# A fast leader clock stamped entries with a future time

- **Found by** an independent model that tested the broker. With the leader 2 h ahead, a pause of both followers for 1 s stopped expiry and transaction timeouts, and expired all sessions.
- **Cause.** Readings expire after 1 s, but a leader stays for 1.2 s. In between, it stamped entries with its own clock.
- **Fix.** Without a majority's readings, `LogClock` continues the previous timestamp by monotonic time.
- **Elsewhere.** The first entry of each term was also stamped without readings, and now uses the same rule.
- **Test.** `EntryTimestampTest#fastLeaderClockStampsNoEntryWhileFollowersArePaused`. The three symptoms are gone on real processes.
- **Cost.** None known. Entries that already have a future timestamp keep it.
