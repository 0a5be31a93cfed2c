# A snapshot's sender can lose its checkpoint

An independent model saw a sender log a `CorruptionException` for a missing file once. By reading, that is intended except for the wording, and it was not reproduced.

`Checkpointer` ends a pin when the node is short of space, or when a restart would replay too much. The next checkpoint then deletes the transferred one's files.
The sender reports the failed read to its stores, which ignore a file that is no longer live, so no repair starts. The receiver requests a new manifest after ten attempts.
The wording is [fixed](bugs/snapshot-sender-warns-of-replaced-checkpoint.md).
