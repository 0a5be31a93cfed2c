# A light client exceeded its latency limit under overload

- **Found by** `OverloadScenarioTest#overloadWithOneFollowerDownKeepsGoodputAndPunctuality` with other seeds than its own.
- **Symptom:** The light client's p99 was 87 to 112 ms over eight seeds, and three exceeded the limit of 100.
- **Causes:** The only sender of an idle group had the highest virtual time, so at the start of an overload it waited up to 81 ms behind every heavy producer's burst.
  And the heavy producers were refused so often that the saturated leader spent up to 37 ms of one poll on receiving their batches:
  they halved a limit that they had not reached, and raised it again at once.
- **Fix:** A small batch that delays no other leaves its producer the burst. After `OVERLOADED`, a producer halves what it has in flight, and keeps that limit for 32 batches.
- **Result:** 63 to 90 ms over 24 seeds, with about 6% more goodput, in simulation.
- **Tests:** `AdmissionSchedulerTest#onlyClientOfAnIdleGroupOvertakesTheClientsThatOverloadIt` and `SendWindowTest#overloadHalvesTheUnansweredBytesForManyBatches`.
- **Insufficient attempts:** The change of the fair queue alone gave up to 127 ms. Adding only the halving gave 107, and only the hold 98.
- **Cost:** After an overload, a producer takes more round trips to regain its whole window.
