# A reset soon after a lite-pull consumer's seek replayed nothing

- **Found by:** An independent model that tested the clients.
- **Symptom:** The reset succeeded, but the consumer continued at its own offset, and overwrote the group's.
- **Cause:** A seek abandons the waiting pull. That pull got the only announcement, and the client discarded the response.
- **Fix:** A pull that precedes another pull or a range query of its queue is answered without the announcement.
- **Test:** `OffsetSequenceTest#pullThatASeekHasAbandonedDoesNotTakeTheReset`.
- **Elsewhere:** The move out of a recreated topic uses the same announcement.
- **Cost:** None known.
