# A move's source stopped while it counted an unstarted queue

- **Found by:** a random seed of the simulator with growth.
- **Symptom:** The source's leader stopped with `IndexOutOfBoundsException: fromIndex < 0`.
- **Cause:** A read that asks for no bytes leaves an unstarted queue at offset -1. `MessageCounter` used that as an index into the cached first chunk of a split queue.
- **Fix:** The index starts at 0.
- **Test:** None of its own. The seed passes with the fix, but reaches that state only in the build that found it.
