# cli11: `get -r` and `put -r` wrote through a symbolic link inside the destination

**Found by** a model testing the commands. With `destination/case -> ../unrelated`, `get -r /case destination/` overwrote files in `unrelated`.

**Cause.** The commands appended the source's name, and package `transfer` followed the result as if the user had typed it.

**Fix.** `Options.IsNameAppended` makes the last name an entry of the tree: a directory is refused there, and a file replaces the link.

**Cost.** `put FILE DIRECTORY` and `get FILE DIRECTORY` also replace such a link. To write through it, name it.

**Test.** `cmd/blindfs/testdata/overwrite.txtar`.
