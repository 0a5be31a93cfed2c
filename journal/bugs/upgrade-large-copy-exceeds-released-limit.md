# A group at format version 2 stored records above the limits of release 0.2.0

- **Found by:** A model that reviewed [outside-large-properties-never-dead-lettered](outside-large-properties-never-dead-lettered.md), by reading.
- **Symptom:** An upgraded leader accepted 48 KiB of properties while other replicas could still run 0.2.0. By reading, their `storage verify`
  rejects such a record if its body is near 4 MiB.
- **Cause:** That fix raised the limit in every format version.
- **Fix:** Below format version 3, the leader refuses the batch as a leader of 0.2.0 does. A refusal during apply would make the replicas diverge.
- **Test:** `ProducerServiceTest#largerPropertiesOfCopiesNeedFormatVersion3`, seen failing before.
- **Cost:** Until the upgrade is complete, a message with nearly 32 KiB of properties is retried in place instead of dead-lettered.
