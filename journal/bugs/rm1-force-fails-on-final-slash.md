# rm1: `rm -f FILE/` failed

**Found by** a model testing recent fixes. It exited with 1, as in the second release. coreutils 9.1 exits with 0 and removes nothing, and that release's docs promise its behaviour.

**Cause.** `-f` ignored "not a directory" only without a final slash, because a link to a directory gives that error too.

**Fix.** It ignores the error if the path leads to nothing when links are followed. `rm -rf LINK/` still fails: coreutils empties the directory, and 0 would claim that.

**Cost.** One more resolution after that error.

**Test.** `names.txtar`, which expected 1.
