# user9: with `--write-back`, an overwrite above 32 MiB is committed in parts

**Found by** a model testing the clients and connectors.

**Symptom.** One `pwrite` of 48 MiB returned, and the mount was killed. The file had 31 MiB of new bytes and 17 MiB of old ones.

**Cause.** To save time, the mount did not trace a buffered write that could not be an append. It buffered each request alone, so a batch could end
inside a call of any size above one request.

**Fix.** It traces every write that the kernel may have split. Tracing only requests of about 1 MiB would miss a `writev` that starts with 256 small buffers.

**Cost.** One read of `/proc` for each buffered overwrite of 256 bytes or more, which was not measured. Large overwrites of untraced callers now have
the same [limits](../../docs/posix.md#callers-that-are-not-traced) as without `--write-back`.

**Test.** `testLargeOverwriteOutlivesMount`.
