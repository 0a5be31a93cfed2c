# `cluster init` accepted host names with which TLS fails

- **Found by:** an independent model that tested security.
- **Symptom:** With an underscore or a final dot, `bootstrap` failed and blamed the nodes.
- **Cause:** The name went into the certificate unchanged.
- **Fix:** The final dot is omitted. A name that `SNIHostName` rejects is refused before any key is written.
- **Test:** `HostNamesTest`.
- **Elsewhere:** `cluster secure` and `add-group` issue certificates through the same method.
