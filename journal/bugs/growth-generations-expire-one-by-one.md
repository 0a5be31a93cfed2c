# After many splits, sealed queues expire one generation at a time (open)

- **Found by:** The simulator, with seed 4,000,782 and `--growth` on 3f1fc800.
- **Symptom:** After 31 splits, a few ranges of sealed queues were removed every 5 s, and some remained after 90 s. Acknowledged messages thus outlive their retention. Nothing is lost or misordered.
- **Cause:** [Successors expire only after their predecessors](growth-successor-expires-before-predecessor.md), and each scan by age releases one generation.
- **Test:** `DropPolicyScenarioTest#manyGenerationsOfSealedQueuesExpireTogether`, which is expected to fail. It passes without that fix, which stays because the gap in a replay was worse.
- **Open without an attempt:** Starting the next scan as soon as a sealed queue has become empty is left to try.
