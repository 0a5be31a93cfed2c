# An orderly Remoting consumer produced two dead letters

- **Found by:** an independent model that tested the build on a saturated machine.
- **Symptom:** `PushConsumerScenarioTest.orderlyConsumerDeadLettersAfterItsLastAttempt` failed once.
- **Cause:** By inference, since that run was not reproduced: the node stored a copy however long the creation of the dead-letter topic had taken. After its timeout, `ConsumeMessageOrderlyService.checkReconsumeTimes` has the listener called again and sends another.
- **Fix:** Copies have the deadline of other sends, and are abandoned when their connection closes.
- **Test:** `FailureCopyTest#copyWhoseSenderGaveUpDuringTheTopicsCreationIsNotStored`.
- **Elsewhere:** Send-backs had no deadline either. A copy that is appended in time, but acknowledged after the client's timeout, can still be repeated.
- **Cost:** None.
