# A cancelled timer was reported as fired by its former owner

- **Found by:** an independent model that tested splits and moves.
- **Reported as:** `growth-cancelled-timer-reported-as-fired`.
- **Symptom:** A moved timer was cancelled. Once its owner was removed or had forgotten that, a repetition after the due time returned `already_fired`.
- **Cause:** The source keeps the events of moved timers. Firing drops them, and their history cannot tell that from a delivery.
- **Fix:** From format version 5, `DroppedTimers` keeps the hash range and the earliest due time of each queue's dropped timers, for which the former owner answers `TIMER_NOT_FOUND`. One fired time for each handover lost: it denies the firings between two moves.
- **Cost:** a checkpoint section. Timers that were dropped before the upgrade was finalized keep the wrong answer until their history expires, in about an hour.
- **Test:** `MovedTimerOutcomeTest`.
