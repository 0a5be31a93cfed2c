# After a reset, a lite-pull consumer's commit of the finished replay is dropped

Open, without an attempt. No test shows it yet.

- **Found by:** an independent model that tried to break the fixes of Remoting consumers.
- **Symptom:** A clean restart after a finished replay delivered all 500 messages again. Release 0.2.0 does not do this.
- **Cause, by reading:** That commit has the offset of an outdated one, and is ignored.
