# A timer burst deleted another topic's backlog far below its quota

- **Found by** an independent model that tested storage.
- **Symptom:** When timers of 45% of the capacity fired, a `drop` topic at a quarter of its quota lost 98% of its backlog.
