# An interrupted HTTPS upload overflowed its stack

- **Found by:** `S3ProcessTest#uploadOverAStalledTlsConnectionIsRepeated`, once, in a full run on a busy machine.
- **Symptom:** When the attempt timed out, the upload threw `StackOverflowError`, and was not repeated.
- **Cause:** [The timeout](archive-https-upload-never-times-out.md) interrupts a virtual thread, and the JDK then closes its socket. Closing a TLS socket writes an alert. If the send buffer has no space for that,
  the write is interrupted too, and closes the socket again. A program with only a blocked `SSLSocket` showed this in 2 of 4 attempts. Afterward, the socket was closed and the thread still interrupted.
- **Fix:** The SDK's Apache client replaces `HttpsURLConnection`. It layers TLS over a plain socket, so the interrupt closes that one, and writes nothing. It costs four jars; transfers were not timed again.
- **Test:** The same. **It shows the bug only by chance:** the overflow did not recur in 29 runs before the fix, 20 of them with small send buffers. So the fix rests on the JDK's source.
- **Rejected:** Turning the error into an `IOException` was built first, but a class that first loads at that depth would stay broken. A connection factory replaces the SDK's proxy support.
