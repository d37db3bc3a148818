# oper5: a leader with a wrong clock issued unusable member certificates

Found by a model testing the operator's tools.

- **Symptom:** invitations and `join` failed if the leader's clock was at 1970 or 3 days ahead.
- **Cause:** the validity period came from the leader's clock.
- **Fix:** it is that of the issuer's certificate, outside of which the chain is invalid anyway.
- **Test:** `TestMemberCertificateIgnoresIssuerClock`.
