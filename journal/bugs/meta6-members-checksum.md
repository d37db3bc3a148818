# meta6: one flipped bit disables every change of the topology

**Found by** a model testing metadata servers.

**Symptom.** After one bit of one server's `members` file flipped, `drain` timed out for good, even with that disk replaced.

**Cause.** The file had no checksum, and every server adopts the highest topology version that it hears of.

**Fix.** The file starts with a CRC-32C, encoded as a field that older releases skip. It comes first, so that a damaged length cannot hide it.
A server refuses a damaged file, and rewrites an older release's file at its first start. Damage from before that start is not detected.

**Cost.** Five bytes.

**Tests.** `TestNoSingleServerDamagesTheOthers` flips random bits; `TestDisksOfOlderReleaseGetTheirClusterID` covers the rewrite.
