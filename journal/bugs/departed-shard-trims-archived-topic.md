# A shard that entered and left a group deleted that group's own archived messages

- **Found by:** An independent model that tested [the fix for joined parts](move-joins-parts-above-size-limit.md).
- **Symptom:** With an object store and `retention-size`, a queue that had never moved lost 1,168 of 1,752 messages, without a fault or a send.
- **Cause:** The archive's size of a topic counts all that was ever uploaded, and so the shard's copies. The first fix only suspended the limit while moved messages were present.
- **Fix:** Copies count neither in the archive's size, nor, on the disk, toward its cutoff.
- **Wrong guess:** The first three tests passed without the fix, because the copies were still on the disk when the shard left.
- **Cost:** With an object store, a topic can exceed `retention-size` by what has moved in, until newer messages displace that.
- **Test:** `JoinedPartsLimitTest#archivedPartIsRetainedWhenAnotherHasEnteredAndLeftItsGroup`, which failed without the fix.
