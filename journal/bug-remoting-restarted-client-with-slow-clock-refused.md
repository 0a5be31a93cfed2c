# A restarted Remoting client whose clock is behind is refused (open)

- **Found by:** a model that read [the refusal of late attempts](bug-remoting-delayed-send-stored-late.md), which causes it. A unit test confirms it; no
  stock client was run.
- **Symptom:** the new process has the address, process id and producer group of the old one, as in a container, and its clock is over 2.5 s behind
  the old one's last send. Its sends are refused until the clock has caught up, for at most 2 minutes. Nothing is lost.
- **Cause:** a new connection, a lower request id and an earlier born time also describe an attempt that was delayed in transit.
- **No attempt:** the node could probe the connection, because `NettyRemotingClient.invokeSync` closes that of an abandoned attempt.
- **Test:** `SendAttemptTest#clientCanRestartWithAnEarlierClock` is expected to fail.
