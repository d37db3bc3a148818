# lim1: `io_uring` writes at offset -1 with `O_DIRECT` overwrote each other

**Found by** a model testing the fix of [fs10](fs10-ring-with-direct-flag.md) against ext4.

**Symptom.** On some builds of Linux 7.3, two such writes of 4,096 bytes to a new file both succeeded, and left 4,096 bytes. ext4 has 8,192.

**Cause.** That fix assumed that ext4 loses the offset too. It does not for a write that extends the file, which it completes synchronously.

**Fix.** A handle records the range in which its extensions through `io_uring` with `O_DIRECT` have started. A later write that starts in that range gets `ESTALE`
if it may use the descriptor's offset. For an untraced write, `fdinfo` decides: if the process has descriptors of the file and none is at that offset, it is explicit.
Refusing all writes would break fio again. Remembering only the last extension would miss a call of several requests.

**Cost.** On those builds, each untraced write with `O_DIRECT` reads the caller's mappings, and one into the range also reads `fdinfo` of all its descriptors.
An explicit offset in the range is refused if it equals the descriptor's, as when a program rewrites the header of a file that it has just created, or if `fdinfo` is unreadable.
Three tests did that, and now create the file first or move the descriptors' offsets.

**Linux 6.1 and 6.12** lose the offset only with `O_DIRECT`, and the check was at first off there. It now follows the mount's measurement for `O_DIRECT`, at the same cost.
Under QEMU, the test's second write was accepted on 6.1.197 and 6.12.124 before that change, and refused after it.

**Test.** `TestRingOffsets/*/DirectExtension`.
