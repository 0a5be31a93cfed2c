# A search by time omitted messages that moved in an open transaction

- **Found by:** an independent model that tested splits and moves.
- **Reported as:** `growth-find-omits-moved-transaction`.
- **Symptom:** `message find --to` returned nothing for a transaction that moved over a minute after its send, nor for the messages behind it.
- **Cause:** `QueueSearch` assumed that a record is stored within 60 s of its time. An imported pending record has the position of its import, and becomes visible after the prefix.
- **Fix:** The bound on record positions is raised to the visible position of the first searched entry after the prefix, which follows the activation. The prefix cannot give that position, because a queue that moved empty has none.
- **Cost:** one more index search for each page of a search with an end time.
- **Test:** `MovedIdentityScenarioTest`.
