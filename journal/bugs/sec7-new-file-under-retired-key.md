# sec7: new files were sealed under a retired key

**Found by** a model testing members and access.

**Symptom.** After a revocation and a rekey, a running mount created empty files under the old key.

**Cause.** Contents are committed before their inode, for spare files long before, and a rekey finds only inodes.

**Fix.** A creation starts over if its inode would be sealed under a later epoch than its contents. Servers refuse an inode of a retired epoch, so no case is
left.

**Cost.** A mount discards up to 32 spare files per epoch.

**Test.** `TestNewFileIsNotUnderRetiredKey`.
