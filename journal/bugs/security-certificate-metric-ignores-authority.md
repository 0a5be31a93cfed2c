# The certificate metric ignored an authority's expiry

- **Found by:** A model that read the core.
- **Symptom:** `pomelo_certificate_validity_seconds` reported the node's own certificate although its authority expired earlier, so no alert preceded that.
  Pomelo's own authority lasts 20 years, so this concerns an operator's.
- **Cause:** Only the first certificate of `node.pem` was read.
- **Fix:** The metric follows the issuers' names through `node.pem` and `ca.crt`. Unrelated authorities, and a renewed one's predecessor, do not count.
- **Test:** `CertificateExpiryTest`. Its first cases fail if the chain is ignored, but passed with the metric's own line reverted. `#nodeReportsTheExpiryOfItsAuthority` fails then.
- **Elsewhere:** The renewal by `cluster secure`, its log warning and the check at a start still use the node's certificate, which is all that a renewal changes.
- **Second case:** An independent model that tested the fix showed that a new root with the old one's name hid its expiry, because issuers were matched by name. The signature now decides
  (`CertificateExpiryTest#chainIgnoresASuccessorOfItsRootThatHasAnotherKey`, which failed before).
