# After a finished reset, the broker moves a lite-pull consumer that seeks, and it skips messages

- **Found by:** an independent model that tried to break the fixes of Remoting consumers.
- **Symptom:** After a finished reset, a lite-pull consumer that began with `seek(100)` got about 1,900 of 4,910 messages. Release 0.2.0
  does not do this.
- **Cause, by reading:** `SelfAssignmentService` takes its pull for one from before the reset, and moves it to the group's offset.
- **Fix:** A client validates a seek with a query for the lowest offset. A connection's first pull after that query now counts as a start. The
  5-minute limit is checked before a refusal, and a start without a client id admits a lower commit from another connection.
- **Test:** `SelfAssignmentTest#pullConsumerNeedsNoStartFiveMinutesAfterAReset` and `#unidentifiedStartAdmitsALowerOffsetFromAnotherConnection`
  failed without the fix: "Expecting value to be true but was false". `OffsetSequenceTest#newConsumerKeepsItsSeekAfterAReset` fails on the code before it.
- **Elsewhere:** A running consumer's seek confirms nothing, so a reset still ends a loop of seeks. See also [remoting-pull-consumer-moved-after-finished-reset](remoting-pull-consumer-moved-after-finished-reset.md).
- **Cost:** One query of the leader at such a first pull.
