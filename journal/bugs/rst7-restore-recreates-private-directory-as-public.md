# rst7: the restore of a file recreates its private directory with mode 0755

**Found by** a model testing the tools of operators.

**Symptom.** A removed 0700 directory came back as 0755 with owner 0 when one of its files was restored.

**Cause.** Missing parents were created with `MkdirAll`.

**Fix.** A missing parent gets the mode and owner of the directory that has its path in the snapshot.

**Test.** `TestRestoreRecreatesPrivateParent`.
