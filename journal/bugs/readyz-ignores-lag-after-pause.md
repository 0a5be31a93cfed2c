# A follower that was far behind after a pause was ready

- **Found by:** An independent model that tested metrics and probes.
- **Symptom:** After a pause during 600 MB of sends, `/readyz` answered 200 throughout the catch-up.
- **Cause:** Readiness compared the applied position only with the position at a start or a rebuild.
- **Fix:** A follower with over 64 MiB of unapplied commits is not ready.
- **Test:** `NodeMessagesTest#followerThatIsFarBehindIsNotReady`, which failed before.
- **Elsewhere:** `cluster health` and the choice of a consumer's replica already noticed the lag.
- **Cost:** A follower whose apply is paused for a backup is not ready while it is that far behind.
