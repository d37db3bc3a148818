# hst5: one `trash policy` undoes a concurrent one

**Found by** a model testing the core.

**Symptom.** `trash policy --retention X` and `trash policy --max-entries N` both exited with 0, and in 5 of 150 rounds one limit had its old value.

**Cause.** The command merged its flags into one read, and took the version for the compare-and-swap from another.

**Fix.** `UpdateTrashPolicy` merges into the policy whose version it replaces, and repeats after a conflict.

**Test.** `TestConcurrentTrashPolicyCommandsKeepBothLimits`.
