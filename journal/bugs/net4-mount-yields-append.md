# net4: a mount with a timeout yielded its append

**Found by** a model testing the fixes for slow links.

**Symptom.** With `--write-back --timeout 10m` on a slow link, a 9 MB append beside another appender was accepted, and then `fsync` failed with `EFBIG`.

**Cause.** The fix of [hist8](hist8-large-append.md) took "has no timeout" for "is a mount". So a mount with a timeout yielded, and any other
client without one did not.

**Fix.** `blindfs mount` sets `Config.IsYieldDisabled`.

**Cost.** A large append of an SDK client or command without a timeout can now fail with "too large", as [the limits](../../docs/limits.md) say.

**Test.** `TestYieldingDoesNotDependOnTheTimeout`.
