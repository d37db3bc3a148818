# inspect1: an upgrade step left a restored volume under its old key

**Found by** a model testing the fix of lead2c. The changelog told operators to confirm each restored volume before the upgrade. A member who was revoked before the restore could then decrypt a file written after the upgrade.

**Cause.** The second release's `backup confirm` starts no key epoch, and removes the suspension by which the upgrade finds the volume.

**Fix.** The step now includes `volume rekey V --rotate`, with which the reproduction script passes. It is a change of the document alone, so it has no test.
