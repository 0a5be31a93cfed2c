# Four wrong reports of the console

- **Found by:** an independent model that tested the console.
- **Symptom:** "Next 1 hour" counted 538 timers where 38 were due. The list showed 1 member of a group that had 2. Sums of partial data
  looked complete. Search found nothing for a key with a line break.
- **Cause:** The page summed whole intervals of 1,000 s; the list took the maximum over the topics; only the overview knew of missing
  groups; an input field drops line breaks.
- **Fix:** The due count has two bounds if an interval spans the end of the range. The list asks for the members of a group that reads
  several topics. Partial sums begin with "at least". An unedited field keeps its parameter.
- **Test:** `ConsoleAccuracyTest` and `ConsoleOutageTest`, in Chromium. The timer case replaces the counts of one response, because real
  intervals depend on the time of day.
- **Elsewhere:** `pomelo_consumer_members` is documented as that maximum.
- **Attempts and cost:** The list makes one more query for each group whose members read several topics.
