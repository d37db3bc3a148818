# conn7: a renewal erases a key that shares the certificate's file

**Found by** a model testing the clients.

**Symptom.** With the certificate and the key in one PEM file, `cluster renew` exited with 0, and the key was gone.

**Cause.** Loading skips blocks of other types, but saving wrote certificates alone.

**Fix.** Saving keeps the other blocks, and then keeps the file private.

**Test.** `TestRenewalKeepsKeyInCertificateFile`.
