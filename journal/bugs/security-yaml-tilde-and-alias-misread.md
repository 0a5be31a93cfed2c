# `~` and YAML aliases were misread

- **Found by:** an independent model that tested security.
- **Symptom:** `~/.local` became a directory named `~`, and an alias became its anchor's name.
- **Cause:** `Settings` took both literally.
- **Fix:** A leading `~` is the home directory, and an alias is refused.
- **Test:** Three cases of `NodeConfigTest`.
- **Elsewhere:** All path settings use one method.
- **Attempts and cost:** Expanding alone would have started an existing node on an empty directory. The value is therefore refused if the
  literal path exists.
