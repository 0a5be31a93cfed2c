# A missing locale and an empty list were misread

- **Found by:** an independent model that tried to break the fixes of the command line.
- **Symptom:** With `LANG=en_US` not installed, a body became U+FFFD. `reset --queue ,` reset every queue.
- **Cause:** `bin/pomelo` knew only UTF-8 names, and splitting "," gives no values.
- **Fix:** For other names, the script asks `locale`. A leading comma now reaches the converter, which refuses it.
- **Test:** `CommandSafetyTest.emptyQueueListIsRefused`. The locale is covered only by a rerun of the first case.
- **Elsewhere:** The lists of `restore`, `promote-survivor` and `add-group` use the same separator.
