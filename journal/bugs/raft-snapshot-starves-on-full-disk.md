# A snapshot transfer from a nearly full disk never finished

- **Found by:** The simulator with `--growth`, in 2 of 300 seeds.
- **Symptom:** A wiped node restarted its transfer for 90 s, each time with "the file is missing".
- **Cause:** While space was short, a transfer pinned nothing, and checkpoints followed each other within 25 ms. A lost pin also kept the next transfer from pinning for 3 s.
- **Fix:** In a shortage, a pin holds for 1 s. A lost pin is replaced at once.
- **Test:** None of its own; the sweeps of [shard-simulation.md](../shard-simulation.md) reach it.
- **Cost:** Space is freed up to 1 s later during a transfer.
