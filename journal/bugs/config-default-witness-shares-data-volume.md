# The default witness could be on the volume that it guards

- **Symptom:** With the data and the home directory on one volume, a rollback reverts the witness too. Nothing said so.
- **Fix:** A node compares the two device ids at its start, and `cluster health` names the nodes without a separate witness. `cluster init --witness-directory` sets it.
- **Test:** `VolumeWarningsTest`.
- **Rejected:** Choosing another volume automatically, because `cluster init` does not run on the hosts, and the usual candidates are emptied by a reboot.
  Refusing to start, or a health cause, because a machine with one volume is valid and `health --wait` would never end there.
- **Limit:** Two file systems on one virtual disk, or a snapshot of a whole machine, are still rolled back together.
