# copy6: a WebDAV `COPY` got 201 without a file that was moved within its source

**Found by** a model reading the fixes of [copy1 and copy2](copy1-webdav-copy-of-busy-directory.md). On real processes, one `mv` on a mount made 5 of 8 copies lack the file.
In simulation, the copy also lacked a file that was renamed onto a name that it had listed, and got 405 after a file and a directory had swapped names.

**Cause.** One traversal by path. Only a missing entry caused another listing, and that ignored the names that it knew.

**Fix.** The request lists and captures by inode, so no rename after the listing matters, also above 8,192 entries. It then checks the change index of each directory, and lists the changed ones again,
until none has changed (`frontend/dav/copy_listing.go`). The listing is then of one instant. The repeated listings of copy1 and copy2 are deleted.

A tree that never stops changing would always get 503 by that rule, although a directory that gains files is ordinary. So after 8 traversals, the request takes the first that has every inode of those 8,
except the removed ones and those that stayed outside the tree throughout it. That is no proof: a file that is moved against the order of the traversal during all 9 is omitted.
`TestCopyOmitsNoFileThatMovesBeforeEachListing` shows that, and is expected to fail. If its moves end after 8 traversals, the copy has the file.

**Rejected**, by reading. A snapshot pauses the volume and needs more than a writer's role. No counter tells a directory's renames from its other changes, and a save through a temporary file is a rename too.

**Cost.** One more request per directory, or 9 or more in a busy tree, during which WebDAV mutations of the source wait. The listing now runs 64 requests at once, and resolves no paths.

**Tests.** `TestCopyOmitsNoRenamedFile` (4 of 7 cases) and `TestCopyOfContinuouslyChangingTree` failed before. `TestCopyTakesSuccessorOfFileThatEnteredTrash` is new.
On real processes, 8 of 8 copies are now complete, and so are 2 of 2 with 8,601 files during which a directory is renamed.
