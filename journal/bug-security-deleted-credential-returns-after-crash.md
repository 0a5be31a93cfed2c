# A deleted credential returned after a crash

- **Found by:** An independent model that tested security.
- **Symptom:** A node that restarted without its peers accepted a credential that had been deleted during a backup.
- **Cause:** A node without a leader has the metadata of its last checkpoint, and the backup delayed the next one.
- **Fix:** The node stores the version of the credentials in its own file. After a restart, it accepts only `admin` until it has applied that version or has caught up.
- **Test:** `RevocationTest#nodeWithoutALeaderRefusesCredentialThatWasDeletedAfterItsCheckpoint`.
- **Rejected:** Refusing all credentials after every start until a leader is known, which would keep clients of healthy groups from that node.
- **Open:** The file is written in the background, so a crash before that write ends still loses the change until the node finds a leader.
  `RevocationTest#nodeWithoutALeaderRefusesCredentialWhoseVersionItCouldNotStore` shows that, and is expected to fail. No fix was tried. Enforcing a deletion only after the write
  would accept the credential for longer, and the node's files are then those of a node that crashed just before the deletion.
