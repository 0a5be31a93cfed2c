# A store that ignored `Range` returned the wrong bytes

- **Found by:** an independent model that compared the code with S3's documentation.
- **Symptom:** a read got the object's first bytes. By reading, the checksums then report an intact object as damaged.
- **Cause:** HTTP lets a server answer with status 200 and the whole object, and the status was not checked.
- **Fix:** the read skips to its offset unless the status is 206.
- **Test:** `S3ObjectStoreTest.rangeIsRightIfTheServerSendsTheWholeObject`, with a stub. No real server is known to do this.
