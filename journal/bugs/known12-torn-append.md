# known12: an append beside another client's was torn (partly fixed)

**Found by** the project's own list of limits, and by a model that [tested large writes](big7-large-write-is-short.md).

## An append of over 256 MiB

**Symptom.** Beside another mount's appender, one `write` of 1 GiB with `O_APPEND` returned 256 MiB.

**Cause.** The mount joined at most 256 MiB of a call, and had to end the call once another client had changed the file.

**Fix.** It joins a traced append whole. The kernel ends a call just below 2 GiB, which is the largest atomic commit. Such an append takes the whole budget of joined writes, so only one is in memory.

**Cost.** Memory, and other appenders wait for the whole upload. One run each on three busy cores:

| Append beside another mount's appender | Count | Time | Peak resident memory |
| --- | --- | --- | --- |
| 1 GiB, before | 256 MiB | 2.4 s | 0.63 GiB |
| 1 GiB | 1 GiB | 8.8 s | 1.1 GiB |
| 3 GiB | 2 GiB less 4 KiB, the kernel's limit | 29 s | 2.1 GiB, and 54 MiB afterwards |

**Test.** `TestOversizedAppendIsWholeBesideForeignAppends` replaces one that required the short count.

## An untraced vectored append stays open

In Linux 6.12.124, `fuse_direct_io` sends the next part only after the reply to the previous one (`fs/fuse/file.c:1631-1675`). A request has the descriptor's flags and nothing about its call (`:1103-1130`).
So the first part [equals a whole call](../split-writes.md#appends-that-are-not-traced), whose reply promises durability, and it must be committed before the mount can learn of the rest.
Keeping other clients out until the next part cannot last while the mount or the caller is stopped. Refusing every possible first part would refuse each untraced append of 256 bytes or more.

**Test.** `TestUntracedCallsWorkUntilForeignChange/VectoredAppendDuringAppend` is expected to fail.

**Failed attempt.** A model built the refusal of every possible first part, and ran it on a mount that could not trace its caller. The `writev` of 300 buffers got `EMSGSIZE` and changed nothing. So did a single `write`
of 256 or 32,768 bytes with no other client, which 1509c7b3 serves. That would end appends through `sftp-server`, so it was not kept.
