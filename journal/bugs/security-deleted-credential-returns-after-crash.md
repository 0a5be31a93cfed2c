# A deleted credential returned after a crash

- **Found by:** An independent model that tested security.
- **Symptom:** A node that restarted without its peers accepted a credential that had been deleted during a backup.
- **Cause:** A node without a leader has the metadata of its last checkpoint, and the backup delayed the next one.
- **Fix:** The node stores the version of the credentials in its own file. After a restart, it accepts only `admin` until it has applied that version or has caught up.
- **Test:** `RevocationTest#nodeWithoutALeaderRefusesCredentialThatWasDeletedAfterItsCheckpoint`.
- **Rejected:** Refusing all credentials after every start until a leader is known, which would keep clients of healthy groups from that node.
- **Second case:** The file is written in the background, so a crash before that write lost the change. A replica applies only what its own log has durably, so a starting node now also
  searches the log after its checkpoint for a later version. `RevocationTest#nodeWithoutALeaderRefusesCredentialWhoseVersionItCouldNotStore` failed without that. The file still covers a log that a rebuild has erased.
- **Cost:** A secured node reads that part of its log once more at each start, and accepts only `admin` until it has done so or has caught up.
