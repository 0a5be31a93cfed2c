# `produce` stored altered text

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** With a `LANG` that is not installed, non-ASCII arguments became U+FFFD. A lone surrogate in JSON became `?`.
- **Cause:** The JVM falls back to the C locale, and `getBytes` replaces what it cannot encode.
- **Fix:** `bin/pomelo` uses `C.UTF-8` for every UTF-8 locale, and the parser refuses a lone surrogate.
- **Test:** `InputLineParserTest.refusesALoneSurrogate`. The locale is covered only by a rerun of the first case.
- **Elsewhere:** The Java API still encodes a `String` as `getBytes` does.
