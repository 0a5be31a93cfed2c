# One stalled HTTPS connection stopped all uploads

- **Found by:** an independent model that tested the archive.
- **Symptom:** A proxy stopped reading one PUT. The upload was never repeated, the disk filled, and health did not name the store. Over HTTP, the attempt timed out.
- **Cause:** The SDK's timeout interrupts the thread and closes the connection. `SSLSocket.close` waits for the lock of the blocked writer, and an interrupt does not end a platform thread's socket write.
- **Fix:** Each request runs on a virtual thread, whose interrupt closes the TCP socket. Separately, health and `DISK_FULL` name any background task that has waited for the store for 90 s, such as one on a hung mount.
- **Test:** `S3ProcessTest#uploadOverAStalledTlsConnectionIsRepeated`, with real sockets, and `ArchiveFaultTest#hangingUploadIsReported`.
- **Rejected:** `SO_LINGER` bounds that wait, but needs a connection factory, which replaces the SDK's proxy support. Abandoning the task at a deadline leaks one of five threads.
