# Volumes that ignore case

## Problem

Servers find an entry by the hash of its exact name. So SMB lists a directory after each miss, and two laptops can create two spellings at once. Hashing a folded name
fixes both, but the folding becomes part of the stored format, and the Unicode tables of Go and `golang.org/x/text` change with Go's version (15.0.0 in 1.26, 17.0.0 in 1.27).

## Pinning

| Option | Result |
| --- | --- |
| Call the libraries | A later build hashes a new case pair such as U+A7CB differently, and loses the entry. |
| Commit a generated table | Exact, but it is a copy of Unicode's data. Not built. |
| **Derive the table for the characters of 15.0.0, and check its SHA-256 when a volume opens** | Go 1.26.8 and 1.27.0 give the same digest. A build that did not would refuse the volume. |

The first table had the 11,172 Hangul syllables and asked `norm` about whole strings: 79 ms of CPU per process. It now takes 10 ms, only for such volumes and for SMB.
Python's `unicodedata` (14.0.0) agreed on all 282,230 code points that it has assigned, each between two combining marks.

Full case folding would equate `ß` and `ss`, or `ς` and `σ`. The SMB server had done part of that, and one file overwrote another that Samba keeps apart. So only case pairs that round-trip apply,
and SMB uses the same function on every volume.

## The option

It is a field of the first keyring record, which the creator signs and the hash chain covers, so backups, the mirror and rotations carry it without any change. Earlier
releases ignore unknown fields there, so the record has another version. 2009b4a refuses `ls`, `put`, `rekey` and `fsck`.

## What else had to change

| Part | Reason |
| --- | --- |
| `Rename.changes_spelling` | Both names have one hash, and POSIX makes a rename onto the same inode do nothing. A reseal would not recall leases or raise the generation. |
| `ResealName.previous_sealed_name` | A rekey that had listed the old spelling wrote it back. |
| The mount | The kernel answers a rename between two names of one inode itself. So the target of a traced rename is reported as missing, as vfat does, and an untraced one gets an alias. |
| WebDAV | Locks compare folded paths. Folding the request's path instead fails, because NFD can triple a name's length. |
| rclone | It takes two spellings for two files, so it is refused any but the stored one. |
| Copies | They skip every name that collides. Keeping the first could replace an earlier copy of the second. |
