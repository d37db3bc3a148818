# oper11: cluster renew counted ignored certificates as renewed

**Found by** a model testing the operator's tools, by reading.

**Symptom.** After a renewal under a clock that was 2 h ahead, the next one printed "Renewed the certificates of 6 of 6 servers" and replaced none. A clock that is behind has the same effect.

**Cause.** A node ignores a certificate that expires no later than its own. The command did not compare the certificate in the reply.

**Fix.** The command fails for each certificate, the caller's included, that expires after the new one, and prints the difference.

**Rejected.** Installing it anyway: a wrong clock could then [shorten every certificate](pub3-revocation-depends-on-clock.md).

**Cost.** Two renewals that overlap, or that follow each other within the skew of their machines' clocks, can fail harmlessly. A certificate that lasts exactly as long as the new one,
as when both end with the authority, still counts as renewed. Failing for that would fail the weekly timer for ten years. So the command fails only in the authority's last year,
when the alert asks for a renewal that extends nothing.

**Tests.** `TestRenewalReportsCertificatesThatServersKeep`, `TestRenewalReportsExpiringAuthority`.
