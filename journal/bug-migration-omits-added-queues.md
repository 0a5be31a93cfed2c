# A migration omits queues that are added during the copy

- **Found by:** an independent model that tested upgrades and migrations.
- **Symptom:** In one run on 276302ac, the migration reported success, and the group got 20 of its 40 unconsumed messages. The control passed.
- **Cause, by reading:** `TopicMirror` lists the source queues once.
- **State:** Open without an attempt, and without a test.
