# Keeping objects for backups and restored copies

A pin ends after a fixed time, while a backup or a restored cluster needs its objects for an unknown one. The store is the only thing that the original, the
`backup` command and a copy share, so the reference is an object there: a *hold*, with the manifests that its writer needs. Nothing was measured.

| Option | Why it lost |
|---|---|
| Pins without an end, released by `--keep` | A copy cannot reach the original's log, a restore drops the pins, and there are at most 1,024 |
| A marker that suspends all deletion under an inherited prefix | One forgotten trial restore would make the original's store grow without a bound |
| `restore` writes the copy's hold | The command may have no access to the store, runs once for each host, and misses promotions. Nothing would release the hold |
| The collector reads the backups' manifests | The broker would depend on the backup format, and it does not help a copy |

The restored group's leader writes the hold, and deletes it once it refers to no inherited file. Until its first start, the backup's own hold or pin must last.
A backup in a directory has only its pin, since the cluster cannot know whether the directory still exists.
