# `timer count` counts timers just outside its range

Open, without an attempt.

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** With ends that are not whole seconds, it counted 20 timers where `timer list` showed 10.
- **Cause:** The broker counts each bucket that overlaps the range, and a bucket has at least one second.
- **Test:** `CommandSafetyTest.timerCountExcludesTheRestOfASecond`, which is expected to fail.
