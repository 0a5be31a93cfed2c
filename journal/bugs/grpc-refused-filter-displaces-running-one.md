# A refused filter locked the running one out of its node

- **Found by:** an independent model that tested the gRPC connector.
- **Symptom:** A consumer with the group's filter got code 40010, and the refused filter later won.
- **Cause:** A node defended its first poll's filter even after the leader had refused it.
- **Fix:** A poll with another filter waits until the join is decided. A failed member forgets its clients.
- **Test:** `FilterChangeTest#refusedFilterDoesNotExcludeTheRunningOneFromItsNode`.
- **Elsewhere:** Two clients that changed their filter together refused each other; a differing poll now withdraws its client's claim. By reading, a refused consumer can still win while the running ones have no member, as during their only node's restart.
- **Cost:** None.
