# A group that had uploaded nothing rejected every other store

- **Found by:** an independent model that tested the archive.
- **Symptom:** After the correction of a mistyped prefix, nothing was uploaded, and the disk filled.
- **Cause:** The first leader recorded the store's id, and nothing released it.
- **Fix:** From format version 5, the opening records the store's location. While neither the manifest nor a pin refers to an object, a node with another location claims that store.
- **Test:** `StoreIdentityTest#unusedStoreCanBeChanged`, and the two tests around it.
- **Rejected:** Accepting any store while the archive is empty. An unmounted volume would then be claimed, and its uploads lost at the next mount.
