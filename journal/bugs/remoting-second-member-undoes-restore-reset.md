# One member confirmed a restore for another

- **Found by:** An independent model that tested the clients.
- **Symptom:** A paused member resumed at its offset of the lost history, and committed it.
- **Cause:** One flag recorded a reset for the whole group, and any offset query cleared it.
- **Fix:** `ResetConfirmations` records each client that has started since. Others are refused and moved. A monitor's query confirms nothing.
- **Test:** `SelfAssignmentTest#resetRefusesCommitsThatPrecedeTheirClientsStart`.
- **Elsewhere:** Operators' resets had the same fault. The late member can handle some later messages before it is moved back. Pull consumers are
  checked for only 5 minutes, because they may seek without a query.
- **Cost:** Format version 3, and one command for each start in a queue that was reset.
