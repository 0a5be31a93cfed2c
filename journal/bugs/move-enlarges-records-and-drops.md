# A move enlarges records, so a topic below its size limit loses messages (open)

- **Found by:** an independent model that tested fixes on real processes.
- **Symptom:** Two topics each had 20,000 records of 168 bytes, 80% of a limit of 4 MiB. One had `--retention-size`, the other `--backlog-quota` with the policy `drop` and a stopped consumer group. After `remove-group --await-retention`, with no fault and no further send, each had 19,170. In one run, 0.4.0 lost the same 830 messages of the `drop` topic, and none of the other.
- **Cause, by reading:** A move adds the hidden property `pomelo.origin` (`RecordOrigin`), 51 bytes, to each record. `QuotaPolicy` compares the enlarged sizes with the limits. 4 MiB / 219 bytes approximates the remaining count. With the policy `refuse`, the same growth would refuse sends; that was not run.
- **Proposed fix:** Exclude the property from the sizes that are compared with a topic's explicit limits, and keep it in the disk usage.
- **Test:** `MoveSizeLimitTest#backlogBelowItsQuotaIsRetainedAfterAMove` is expected to fail: 19,160 messages remain. It covers only the policy `drop`. Its control without a move passes.
