# drive1: a storage server creates the directory of a removed drive again

**Found by** a model's loop of `blindfs chaos`, once. It could not put a drive back, because the drive's directory existed.

**Cause** (inferred; the servers' logs were not kept). A metadata server was added just after the drive's removal. The storage server records the names of the metadata servers
on each drive, and created that file's directory with all its ancestors. It can then take the new directory, on the parent's file system, for an empty drive.

**Fix.** The names, the recovery number and the quarantine need the drive's directory to exist. A removal between that check and the creation remains possible, because Pebble's `vfs` has only `MkdirAll`.

The list of revocations (`server/access/revocation_list.go`) had the same mistake. It now skips a removed drive, and a revocation is unconfirmed only if the server has no other.

**Tests.** `TestRecordsDoNotRecreateRemovedDrive` and `TestRevocationsDoNotRecreateRemovedDrive`.
