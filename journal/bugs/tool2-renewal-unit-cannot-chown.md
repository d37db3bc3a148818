# tool2: the renewal unit failed on a directory of another user

**Found by** a model testing the operator's tools. It is a regression of 7bc747b, since which root gives a replaced file to its earlier owner.

**Symptom.** `blindfs-renew@.service` exited with 4, "chown: operation not permitted". After any `revoke-server` it renewed no certificate, so all would have expired.

**Cause and fix.** The unit dropped `CAP_CHOWN`. It now keeps it. The other units that limit capabilities do not run as root.

**Test.** `TestRenewalUnitCanReplaceFileOfAnotherUser` takes the capabilities from the unit, and failed before. The reproduction script, which imitates the unit with `setpriv`, passes with them. It was not run under systemd.
