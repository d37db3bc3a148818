# The mount applied stale modes (mnt8, edge10)

**Found by** models testing the mount and its edge cases.

**Symptom.** A user's write kept the setuid bit that another mount had just set, and a new file missed its directory's setgid group (mnt8). After a `link` that raced a `chmod`, the mount kept enforcing the old mode (edge10).

**Cause.** The first two rules used the last seen mode, which no request of the call had refreshed. The `link` and the `chmod` were in one Raft entry, so their replies had one change index, and the first one stayed.

**Fix.** A change by a caller without `CAP_FSETID` fetches the mode. A creation on a mount without permission checks fetches its directory; with them the kernel has just done so. Replies are ordered by the change index and then by the attributes' version.

**Cost.** One round trip for each such call, unless the inode is leased. With `--write-back` only the first change of a batch pays it (two since [out2](out2-setuid-in-batch-of-root.md)), and blocks during an outage. A batch can commit after another client's `chmod` in any case.

**Tests.** `TestSetIDRulesUseNewMode`, `TestLaterChangeOfOneEntrySetsPermissions`.

**The SDK (mnt8-sdk).** A `File` used the mode of its open. Each of its changes now fetches the mode first. A fetch beside the write would hide the latency, but the new contents
would be setuid until the bit is cleared. Servers cannot check a mode: it is encrypted, and in another shard than the contents. Sequential appends of 100 bytes took 1.15, 1.20 and
1.18 times as long, in three alternating runs on one loaded machine; over a slow link each pays a whole round trip more. A change also waits while the volume's own shard is
unavailable. The test is `TestWriteClearsSetIDThatWasSetAfterOpen`.
