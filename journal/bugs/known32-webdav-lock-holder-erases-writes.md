# known32: a WebDAV lock holder erases a mount's write; locks expire by a wrong clock

**Found by** the project's own list of limits, and shown by a model that tested those.

**Symptom.** An editor locked and read a file, a mount appended, and the editor's `PUT` erased the append. Other hard links kept the old file.
One server with a fast clock ended every lock of the volume.

**Cause.** Mounts ignore WebDAV locks, and the holder's `PUT` was unconditional. The expiry was a Unix time, set by one server's clock and compared with another's.

**Fix.** A lock on a file records the file's ETag. A mutation with its token is conditional on that, and records the ETag of its own result. It learns that from the new file before
the link, from the source of a `MOVE`, or by reading back a write in place: a `Stat` afterwards could include a mount's write. A `PUT` writes in place if the file has hard links,
or if it is locked and the body has at most 32 MiB. The expiry is in the cluster's service time. Since [api3](api3-put-overwrites-hard-links.md), hard links count only with a lock token.

| Rejected | Why |
| --- | --- |
| Shards refuse writes to a locked file | A crashed editor would block mounts for an hour, and each lock would span two shards. |
| Every locked `PUT` in place | Finder locks each upload, which would then be held in memory and limited to 2 GiB. |
| Each server times a lock from when it first saw it | A server that has just started would honor a lock from last week for another hour. |

**Cost.** A round trip for each mutation or `PROPFIND` while the volume has a lock, and several more for a change of a locked file. If the server fails between a change and its record,
the holder gets 412 until it locks again. A file with hard links takes no `PUT` of 2 GiB or more. An outage lengthens locks. An older WebDAV server drops both new fields when it changes any lock.

**Locks on directories (known32-directory).** The first fix recorded nothing for them. A lock of depth infinity now records a digest of each file's path and ETag. A mutation with its token
traverses what it would replace, and gets 412 at a file that is not on record. Comparing change times with the lock's would need no record, but they come from the clocks of different
leaders, and a rename changes none of the files below it. The record is limited to 1,024 files, so that a lock takes at most 16 KiB; a further file needs `If-Match`.

**Remains.** A write that arrives while a directory is being removed goes with it. A `COPY`, a `MOVE` or a streamed `PUT` links a new file, so a program that has the old one open keeps writing to that.
That is the documented meaning of a replacement, as with `rename`, and breaks no promise.

**Tests.** `internal/frontend/dav/lock_version_test.go` and `lock_directory_test.go`.
