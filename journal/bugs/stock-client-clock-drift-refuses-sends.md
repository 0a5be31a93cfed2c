# A stock client whose clock fell behind got shorter deadlines, and then refusals

- **Found by:** A model that read the code. Unit tests confirm it; no stock client was run.
- **Symptom:** After the client's clock was set back by 1.4 s, each send of its connection counted as that old. A clock that ran slow by 0.01% reached the limit of 1.5 s after about four hours, and its sends were refused.
- **Cause:** `SendAge` compared each send with the connection's lowest difference of clocks, and replaced that only after refusals.
- **Fix:** After 30 s and eight sends without a refusal, it uses the lowest difference of that period. Both adapters share the class.
- **Rejected:** Letting the difference decay with time. An idle connection would then miss a delay in transit.
- **Tests:** `SendAgeTest#smallStepBackOfTheClientsClockIsForgotten` and `#slowClientClockCausesNoRefusal`.
- **Cost:** A constant backlog of under 1.5 s that lasts 30 s no longer counts toward a send's age.
