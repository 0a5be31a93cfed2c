# A native checker got another topic's keys

- **Found by:** an independent model that tested security.
- **Symptom:** A producer without `produce` on `payroll` received the check of a `payroll` transaction.
- **Cause:** `CheckSender` took the next member, whatever its principal.
- **Fix:** A check stays due until a member that may send to its topic has a credit.
- **Test:** `TransactionCheckerTest.checkGoesOnlyToAMemberThatMaySendToItsTopic`.
- **Elsewhere:** Both connectors already checked this. A decision still needs only the producer group and the transaction id.
