# One slow clock expired new data

- **Found by** an independent model that tested the broker. With one clock 2 h behind and another node restarting, new transactions were rolled back and new messages expired.
- **Cause.** Entries were stamped with the majority time, which is the lower of two readings. A lower bound is safe as "now", but not as the start of an age.
- **Fix.** Of two readings, `LogClock` takes the one nearer to the previous timestamp plus the monotonic time since then. Followers and
  restarted nodes take that timestamp from their log, so a leader that reports skew appends an entry every 5 s. Firing and expiry keep the lower bound.
- **Rejected.** The higher reading trusts a fast clock. Timestamps that never step back would make one fast reading permanent.
- **Elsewhere.** See [the fast clock](broker-fast-leader-clock-stamps-future.md) and [sessions](broker-clock-step-expires-sessions.md).
- **Test.** `EntryTimestampTest`. The three symptoms are gone on real processes.
- **Second case.** If only two nodes return from an outage of the whole group, no monotonic clock spans it. A slow clock after a
  long outage then gives the same readings as a fast one after a short outage: with a last timestamp of 0, both read 1 h and 3 h. So no choice of
  timestamp is right in both cases. From format version 3 on, `AgeCorrection` instead replicates the readings' difference, and later the time at which two clocks agree.
  An age starts at the timestamp plus the difference, or at that time if it is earlier.
- **Its test.** `ClockSpreadTest` was an expected failure before. It replaces an expected failure that required the right timestamp. The fix was not run on real processes.
- **Cost.** One empty entry every 5 s in an idle group with a skewed clock. In the second case, a fast clock delays expiry by age and transaction timeouts by up to its error.
