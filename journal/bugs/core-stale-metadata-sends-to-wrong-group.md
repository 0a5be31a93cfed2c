# A client with metadata from before the first spare sends to the wrong group

- **Found by:** an independent model that tested the core.
- **Symptom:** A removed node served its old metadata. Clients sent group 1's messages to a node that had since moved to group 0, which stored 40 to 60 of 3,840 in another topic.
- **Cause:** A connection opened with `IDENTIFY_GROUP` only if the sender's metadata implied format version 4, so outdated metadata disabled the check for outdated metadata.
- **Test:** `ReplacedNodeTest#connectionNamesItsGroupAlthoughTheMetadataListsNoSpare`.
