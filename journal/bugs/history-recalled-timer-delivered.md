# A recalled timer was delivered if a node died during its send

- **Found by:** an independent model that checked client histories against the promises. 8 of 162 recalled gRPC timers and 19 of 229 Remoting ones
  arrived.
- **Cause:** the client repeated the send through another node. That stored a second timer, and the handle named only the second.
- **Fix, gRPC:** a [retry gets the first timer](retried-stock-send-stored-twice.md).
- **Fix, Remoting:** both timers are stored, because the second can be a new send of the same object. If the born time is at least 2 ms later than the
  time inside `UNIQ_KEY`, the node asks all nodes whether that key [has been acknowledged](remoting-recall-cancels-acknowledged-timer.md). If not, the handle describes the copies, and
  the recall finds and cancels them in all broker groups.
- **Rejected:** deduplicating Remoting timers loses an acknowledged message if a node dies between two sends of one object. Cancelling by id alone
  removes such a second send without any fault.
- **Test:** `RepeatedSendTest` in `rocketmq-tests` and `grpc-tests`. The reproducer then delivered 0 of 182 and 0 of 252.
- **Cost and limits:** such a send can take 0.4 s longer, and its recall searches timers and needs all groups of the topic.
  `pomelo timer cancel` still cancels
  one timer. The query is not effective while a node of 0.2.0 runs.
- **Open in 0.3.0:** the first timer is still delivered if its acknowledgement is lost after the node has reported it.
  It is also delivered after the retry of an asynchronous send, because `MQClientAPIImpl.onExceptionImpl` repeats the request with its first born time.
- **Failed attempt:** treating every timer as a possible retry, and cancelling copies with an equal born time, passed the asynchronous test. It also
  cancelled the acknowledged timer of a second send of the object in the same millisecond, which
  `recallKeepsTheTimerOfALaterSendInTheSameMillisecond` now guards.
- **Fix of the open cases, in 0.4.0:** [attempts are related in apply](../send-attempts.md), which replaces the query above. The request id, not the born time, orders attempts, so an asynchronous
  retry is covered. After a lost acknowledgement the recall fails and names the first timer, since that can be another send's.
- **Tests:** `recallCancelsTheTimerOfAnEarlierAsynchronousAttempt` has lost its mark. `recallKeepsAndNamesATimerWhoseAcknowledgementMayBeLost` replaces two tests that
  made the same requests and expected opposite results. `attemptThatArrivesAfterItsRecallIsNotStored`, `AttemptTrackingTest` and the simulator's seeds cover the rest.
