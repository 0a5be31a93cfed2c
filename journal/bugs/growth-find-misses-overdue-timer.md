# `message find` missed a timer that was sent after its due time

- **Found by:** An independent model that tested growth and the operator's commands.
- **Symptom:** Neither `--to T` nor `--from T` found it.
- **Cause:** The scan was bounded by the time of storage, and its results were filtered by due time.
- **Fix:** A message's time is the later of its send time and its due time. A search by id ignores the time range, which released clients derive from
  the due time.
- **Test:** `OperatorCommandScenarioTest#overdueTimerIsFoundByItsSendTimeAndById`.
- **Elsewhere:** The console and RocketMQ's store timestamp use the same function.
