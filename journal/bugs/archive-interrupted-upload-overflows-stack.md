# An interrupted HTTPS upload overflowed its stack

- **Found by:** `S3ProcessTest#uploadOverAStalledTlsConnectionIsRepeated`, once, in a full run on a busy machine.
- **Symptom:** When the attempt timed out, the upload threw `StackOverflowError`, and was not repeated.
- **Cause:** [The timeout](archive-https-upload-never-times-out.md) interrupts a virtual thread, and the JDK then closes its socket. Closing a TLS socket writes an alert. If the send buffer has no space for that,
  the write is interrupted too, and closes the socket again. A program with only a blocked `SSLSocket` showed this in 2 of 4 attempts. Afterward, the socket was closed and the thread still interrupted.
- **Fix:** `InterruptibleHttpClient` turns that error of an interrupted thread into an `IOException`, as any other interrupted write has.
- **Test:** `InterruptibleHttpClientTest`, with a stub that throws the error. The overflow did not recur in 29 runs of `S3ProcessTest`, 20 of them with small send buffers, so the SDK's retry after a real one was not observed.
- **Rejected:** A TLS socket that is layered over a plain one should not recurse, but needs a connection factory, which replaces the SDK's proxy support.
