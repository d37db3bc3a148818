# An SMB drive

## Problem

Windows and macOS cannot use the mount. WebDAV uploads whole files, and its locks bind no mount. Office relies on share modes to keep two people from saving over each other.

## Options

| Option | Result |
| --- | --- |
| WinFsp, macFUSE | They settle share modes and locks in the local kernel, so two laptops do not exclude each other. Both need a driver. |
| An SMB library in Go | The best of those that ran passed 22 of 110 smbtorture tests, where Samba passes 89. |
| **An own server on loopback** | 5,700 lines. CMAC and MD4 are libraries. NTLM's libraries that were considered are clients only, so its acceptor is written here, with `encoding/asn1` for SPNEGO. |

`client/winfs` has the rules, and `frontend/smb` only translates. No server changed: every new field is sealed, so no feature level is needed.

## Share modes

Two readers are compatible, two deniers of reading too, and a reader and a denier are not. Shared and exclusive ranges cannot say that in one step.

| Option | Cost |
| --- | --- |
| Lock "I read", then test "I deny reading" | Two round trips, and two racing opens can both fail. Not built. |
| A table of opens on the shard | A new command, and servers would see the modes. Not built. |
| **A lock mode that excludes its mirror image** | Five lines in `client/lock`, one round trip, and the recovery and fencing of existing locks. |

A pending deletion is one more denial, of a byte that each open locks and unlocks in the same step. A new file gets its name only after its claims, so its creator is never refused.
After acquiring its claims, an open looks the name up again: otherwise it could write to a file that the previous holder had replaced.

A directory's claims stay local. Hundreds of laptops list the same root, and each would invalidate the handles of those that sleep.

The name goes when the deleting laptop's last handle closes. Waiting for the last handle anywhere needs a record that outlives its session, and somebody to finish the deletion after a crash.

## Byte-range locks

A laptop keeps Windows' stack of locks, and publishes the bytes that they cover. Windows' locks also bind reads and writes, so each one outside an own lock tests the shard's table.
That is a quorum read. At first it was not atomic with the write, which could so land inside a lock that was granted in between.

| Option | Result |
| --- | --- |
| A lock around each write | Two more Raft commits per write, and a third party's `TryLock` would fail because of a mere write. |
| **The commit names the version of the table that it has tested** | The table is in the shard of the contents, so there is no further round trip. No combiner can apply such a write. |
| **A transient lock, for which others wait** | It replaces the version after two conflicts, because locks on unrelated bytes starved a distant writer. Named streams and feature level 2 always use it. |

The test follows the upload, so an append is checked at its actual offset. The figures below precede these changes.

Synced writes of 1-4,096 bytes, alternating on one cluster, on 4 processors of a machine with a load average of 27-39:

| Writers | Mount, writes/s | SMB, writes/s | Ratio |
| --- | --- | --- | --- |
| 1 | 361, 294, 343 | 279, 239, 238 | 0.77, 0.81, 0.69 |
| 16 | 3,991, 4,102, 3,362 | 3,358, 3,583, 3,730 | 0.84, 0.87, 1.11 |

On a distant laptop the test costs a whole round trip, so the ratio will be lower. That was not measured.

## What failed

- The first run passed 52 tests, and was stopped during `dir.large-files`. Three failed because the change time could not be set, and one of those also needs short names. That time is now a sealed override for Windows alone, since POSIX programs trust `ctime`. One more failed
  because Samba's client rejects an unsigned refusal after a logoff.
- The lock tables of named streams had an unkeyed hash of the stream's name as their ID, so a server could test guesses. It is keyed now.
- A watched directory could not be deleted: the deletion waited for the watcher's handle, which needs `STATUS_DELETE_PENDING` to close.
- The first boot under QEMU hung with a soft lockup at 7 s, which is when the next boot finished seeding its random numbers. No trace was captured. With RDRAND it is seeded
  within 0.3 s, and five of five boots passed.
- Linux disabled server inode numbers after opening one directory under two spellings. With `nocase` it keeps them.
- smbtorture 4.17 itself crashes in `compound.related1`, `related2` and `invalid2`, in `smb2cli_session_set_id_and_flags`. The cause was not found.
- A poll cannot tell a laptop's own change from another's, so an own change is followed by one `STATUS_NOTIFY_ENUM_DIR`. That is allowed, but fails `notify.dir`.

## Differences from Samba that a comparison found

| Difference | Verdict | Test |
| --- | --- | --- |
| `strings.ToUpper` and NFC merged distinct names, so one file overwrote another. | Fixed: only case mappings that round-trip apply, and ideographs bypass NFC. | `TestDistinctLettersNameDistinctFiles` |
| A file with an open stream could be deleted or replaced. | Fixed: a stream's handle also holds claims on the file. | `TestOpenStreamPreventsRemovalOfFile`, `TestReplacementAfterSessionExpiryInvalidatesStream` |
| Cancelling another laptop's deletion succeeded without effect. | Refused: the claim belongs to the other session. | `TestCancellationOfOtherLaptopsDeletionIsRefused` |
| Of two hard links with pending deletions, one stayed. | Fixed: a node has one deletion per name. | `TestEachHardLinkHasItsOwnPendingDeletion` |
| Racing renames on one laptop created two spellings. | Fixed: they pass through the name index. | `TestOneOfRacingRenamesToTwoSpellingsSucceeds` |
| smb1: a handle does not follow another client's rename. | Open: a handle knows only the entry that it opened. | `TestDeleteOnCloseFollowsOtherLaptopsRename` |
| smb2: another laptop's open file does not prevent the rename of its directory. | [Fixed](bugs/smb2-directory-rename.md): a lock per ancestor. | `TestOtherLaptopsOpenFilePreventsRenameOfDirectory` |
