# `message find` exited with 0 although it had not searched every group

- **Found by:** A model that compared the manual with the promises.
- **Symptom:** With a group down, the command printed the other groups' messages and a warning. A script took them for all.
- **Cause:** Only an empty result counted as a failure.
- **Fix:** The command prints what it has found, and exits with 1.
- **Test:** `MessageCommandTest#findSearchesTheReachableGroupAndNamesTheOther`
- **Not changed:** A list that `--limit` ends exits with 0, because it has the rows that were asked for.
