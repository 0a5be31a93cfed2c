# A restarted Remoting client whose clock is behind was refused

- **Found by:** a model that read [the refusal of late attempts](remoting-delayed-send-stored-late.md), which causes it. A unit test confirms it; no
  stock client was run.
- **Symptom:** the new process has the address, process id and producer group of the old one, as in a container, and its clock is over 2.5 s behind
  the old one's last send. Its sends are refused until the clock has caught up, for at most 2 minutes. Nothing is lost.
- **Cause:** a new connection, a lower request id and an earlier born time also describe an attempt that was delayed in transit.
- **Fix:** after such a refusal the node probes the connection, because `NettyRemotingClient.invokeSync` closes that of an abandoned attempt. Once the client
  has answered, the connection's following sends are stored despite their born times, each after another probe.
- **Rejected:** storing the first attempt too. An asynchronous send times out without a close, so that attempt can still be a delayed one.
- **Test:** `RepeatedSendTest#clientCanRestartWithAnEarlierClock`, which failed before. It replaces a test of the broker group alone, which cannot probe.
- **Cost:** one attempt of each connection is refused, so a call can fail. That is no bug: the manual states it, the attempt is not stored, and its client is told. Until the clock has caught up, each send is written to the log two or three times.
