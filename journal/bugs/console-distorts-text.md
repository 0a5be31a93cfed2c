# The console distorted unusual text

- **Found by:** an independent model that tested the console.
- **Symptom:** Keys lost spaces and obeyed a right-to-left override, control bytes appeared as boxes, and long names overflowed a screen of 390 px.
- **Cause:** Text nodes prevent markup, but the browser still collapses spaces and applies direction characters. Any valid UTF-8 counted as text.
- **Fix:** The one function that inserts text replaces invisible characters by their code points. Spaces are kept, a body with control characters is hexadecimal, and names wrap.
- **Test:** `ConsoleAccuracyTest#textKeepsItsSpacesAndShowsControlCharacters` and `#longNamesWrapOnAPhone`.
- **Limit:** Joiners stay invisible, because emoji and several scripts need them. The search field shows a key as the browser draws it.
