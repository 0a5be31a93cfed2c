# After a finished reset, the broker moves a lite-pull consumer that seeks, and it skips messages

Open, without an attempt. No test shows it yet.

- **Found by:** an independent model that tried to break the fixes of Remoting consumers.
- **Symptom:** After a finished reset, a lite-pull consumer that began with `seek(100)` got about 1,900 of 4,910 messages. Release 0.2.0
  does not do this.
- **Cause, by reading:** `SelfAssignmentService` takes its pull for one from before the reset, and moves it to the group's offset.
