# Sparse timers were late after a long outage

- **Found by** an independent model that tested the broker. After a day's outage, 80,000 timers, one for each second, took 20 to 42 s.
- **Cause.** Splitting a past bucket created a fine bucket for each second, and their tails became synced files.
- **Fix.** A split creates overdue buckets if its source ends by the replicated time of the latest fire command. The leader refreshes that time first.
  A coarse bucket with over 100,000 timers is split as before, because its bodies are copied by second.
- **Elsewhere.** Wide buckets took one commit for each coarse part, and now become overdue buckets directly.
- **Wrong guess.** Refreshing the time for every bucket that had begun delayed a punctual timer by one fire interval, which an existing test caught.
- **Test.** `TimerSpreadTest#sparseTimersShareBucketsAfterLongOutage`. On real processes, the last timer arrived 2.6 s after the first.
- **Cost.** It needs format version 3. Delivery reads these timers' bodies from the log, without a prefetch.
