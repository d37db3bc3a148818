# maint5, vfs2: gaps in the detection of writes that `force-rejoin` has lost

## maint5: a lost `O_TRUNC`

**Found by** a model testing the operator's tools.

**Symptom.** `force-rejoin` lost the `O_TRUNC` of `long-job > report`. The later `write`, `fsync` and `close` succeeded, and the file had the new 11 bytes followed by 19,989 old ones.

**Cause.** The truncate was not in the descriptor's [write history](redo2-descriptor-writes-after-lost-commits.md). The kernel sends it without a handle, and the mount
found the handle only with `--write-back`. The SDK truncated before it created the descriptor, and so did a `CREATE` that had lost a race.

**Fix.** In every mode, the mount commits a truncate to 0 without a handle under the history of its thread's last writable `OPEN` of the file. The SDK and `CREATE` add the commit to the new descriptor's history.

**Cost.** A `truncate(2)` to 0 that is taken for an `O_TRUNC` also fails that descriptor if a recovery loses it.

**Limits.** Callers outside the mount's PID namespace share one thread ID, so concurrent calls of theirs on one file can record the truncate in the wrong descriptor or in none.

**Tests.** `TestDescriptorFailsAfterRecoveryHasLostItsOpenTruncate` and `TestCloseReportsWriteThatRecoveryHasLost` failed before. `TestRacedCreateFailsAfterRecoveryHasLostItsTruncate` fails if `CREATE` omits the commit.

## vfs2: a shell published a file after a failed `close`

**Found by** a model testing the mount. On a default mount, `{ ...; } >temporary && mv temporary target` replaced the target with a file whose write a recovery had lost, because bash ignores the error of `close`.

**Fix.** [The check of a rename](redo2-descriptor-writes-after-lost-commits.md#a-rename-after-close) covers it, within its limits: `mv` gets `EIO` in the reproduction script.
`TestCloseReportsWriteThatRecoveryHasLost` now includes the rename.
