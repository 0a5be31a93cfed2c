# One object in an archival storage class counted as an outage of the store

- **Found by:** an independent model that compared the code with S3's documentation.
- **Symptom:** `InvalidObjectState` was a refusal of the whole store. By reading, its readers then wait without an error, and garbage collection stops.
- **Cause:** only `NoSuchKey` counted as one object's failure.
- **Fix:** the reason `OFFLINE`. It is not `MISSING`, because a missing marker or backup file is taken never to have been written.
- **Test:** `S3ObjectStoreTest.objectInAnArchivalStorageClassIsNoOutage`, with a stub. It has not run against Amazon S3.
