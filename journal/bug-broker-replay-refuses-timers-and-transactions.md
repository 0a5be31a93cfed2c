# A replay made its topic refuse timers and transactions

- **Found by** an independent model that tested storage.
- **Symptom:** While a new consumer group read 40 MB of history beside 109 MB of timers, every timer and prepare got `BACKLOG_QUOTA_EXCEEDED`.
