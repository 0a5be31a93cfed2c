# A leader uploaded into the empty mount point of a `file:` store

- **Found by:** an independent model that tested the archive.
- **Symptom:** The volume was unmounted for 9 s between two uploads. 46 objects went below the mount point, health reported nothing, and 12,000 of 14,000 acknowledged messages were unreadable afterward.
- **Cause:** The marker was read once a minute, a write created every missing directory, and all replicas freed messages on the word of a successful write.
- **Fix:** The leader reads the marker before an upload. Before it proposes an update, it lists the new files' objects between two reads of the marker. The collector
  and a backup into the store read the marker too. Only the marker's write creates the root directory.
- **Test:** `StoreIdentityTest`, and substitutions in the random seeds.
- **Rejected:** A shorter interval narrows the race, and a mount point exists while unmounted. The marker alone misses a substitution that ends before it is read.
- **Cost:** Three small reads for each segment, and two listings for each new file.
