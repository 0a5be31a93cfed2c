# A resumed orderly member replays part of a key, and its successor skips the rest

Open, without an attempt. No test shows it yet.

- **Found by:** an independent model that tried to break the fixes of Remoting consumers.
- **Symptom:** After a pause of 50 s, a member replayed a part of a key, and its successor did not repeat the rest. Release 0.2.0 passes
  with that pause.
- **Cause, by reading:** A paused member now loses its queues, but still handles its cached messages when it regains them.
