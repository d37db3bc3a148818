# aud1: the prefetch of audit records looped for ever

**Found by** a model that tested fcef8443 on real processes. No release has it. A metadata server kept one core busy and ignored `SIGTERM`.

**Trigger.** Removals, a restore and a rename make the audit's names of two directories each other's parent. Their device then exceeds 1,048,576 records, and an eviction ends at that pair.

**Cause.** The prefetch ran the whole command on a writer that discards changes. Its eviction followed the cycle, and no reference count ever fell.

**Fix.** The prefetch evicts nothing. What it still runs has no loop over stored data.

**Test.** `TestPrefetchEvictsNothing`.
