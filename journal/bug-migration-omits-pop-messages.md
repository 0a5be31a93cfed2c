# A migration omits the unacknowledged messages of POP consumers

- **Found by:** an independent model that tested upgrades and migrations.
- **Symptom:** In one run on 276302ac, the migration reported success, and the group got 0 of its 40 unconsumed messages. The control passed.
- **Cause, by reading:** It reads neither POP retry topics nor unacknowledged POP messages, which lie below the committed offset.
- **State:** Open without an attempt, and without a test.
