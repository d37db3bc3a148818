# cli3, cli15, edge6: a tree copy trusted its listing

**Found by** a model testing the commands (cli3, cli15) and one following the others' leads (edge6).

- cli3: one of two hard links was replaced between the listing and its copy. `get -r` gave the other name the new contents too.
- cli15: ext4 reused an inode number during `put -r`, and a new file's names were linked to the copy of a deleted one.
- edge6: after a `chmod` between the listing and the copy, `get -r` applied the old mode and recorded the new one as finished.

**Cause.** Names were grouped, and attributes taken, from the listing. Contents were read later, by path.

**Fix.** A copy describes the file that it has read, and takes the attributes from that. Another name is linked to it only if it has the same file: the same ID in a volume, and
locally the same inode, size, modification time and change time. Otherwise the name is copied by itself, with a warning. A copy whose mode is not the recorded one is not finished.

**Cost.** A local file with several links that changes during `put -r` can arrive as separate files. Records of earlier releases are not trusted, so the first rerun copies every file.

**Tests.** `TestGetLinksOnlyNamesOfTheCopiedFile`, `TestPutSeparatesFilesWithOneInodeNumber`, `TestGetRerunKeepsModeChangedAfterListing`.
