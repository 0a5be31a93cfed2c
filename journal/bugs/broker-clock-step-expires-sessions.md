# A forward clock step expired live producer sessions

- **Found by** a model that reviewed the causes of the clock bugs, by reading. A unit test confirmed it; it was not run on real processes.
- **Cause.** Opening a session expired all whose last timestamp was an hour older, so a step of the majority's clocks failed the next send of every producer.
- **Fix.** The leader adds to the command the latest timestamp among the sessions that are idle by its monotonic clock. No later one expires as idle.
- **Elsewhere.** Retention and transaction timeouts are defined by wall time, and are unchanged.
- **Test.** `ProducerServiceTest#forwardClockStepExpiresNoSession`.
- **Cost.** It needs format version 3. After a restart, an idle session can stay for another hour; the limits on count and memory still apply.
