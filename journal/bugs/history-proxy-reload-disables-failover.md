# After a reload of HAProxy, connected clients did not leave a paused node

- **Found by:** an independent model that checked recorded histories.
- **Symptom:** After the reload that `add-group` needs, a leader's pause made 35 to 43 of 280 timers late, by up to 10.5 s.
- **Cause:** The previous process keeps its connections, but runs no health checks.
- **Fix:** The generated file has `hard-stop-after 1s`, so all clients reconnect to the new process.
- **Test:** `HaproxyReloadTest`, with HAProxy, seen failing before.
- **Cost:** A reload closes every connection once. A send that is in transit fails, unless the client repeats it, which a Remoting producer with a selector does not. Client 4.x waits 30 s for its pulls.
  So does 5.5.1 if one of its threads replaces the closed channel before Netty reports the close: one lite-pull consumer did, on saturated cores.

| Alternative | Why not |
|---|---|
| A reset instead of a FIN, which ends all clients' waits | HAProxy 2.6.12 sends a FIN at a hard stop, also with `option nolinger` and `abortonclose` |
| `grace`, which keeps the checks running | The previous process would also accept connections, and its manual excludes it for reloads |
| Nodes that recognize the new process by its checks, and make each client close an idle connection itself | It would remove the cost. Not built: it must tell a reload from a second proxy |
