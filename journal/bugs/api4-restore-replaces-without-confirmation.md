# api4: `snapshot restore` replaced a file without confirmation

**Found by** a model testing the commands. Without `--yes`, a restore to `/missing/../brief` replaced `/brief`.

**Cause.** The command asked only if the target existed, and then resolved the path again, after creating its parents. Any file that appeared in between was replaced, by `backup extract` too.

**Fix.** An unconfirmed restore carries `treecopy.ForbidReplacement`, so it fails with "exists" at the one point where both commands resolve their target. A still later creation already made its link fail.
Parents that the restore has created stay, as after its other failures.

**Test.** `TestUnconfirmedRestoreReplacesNothing`, which failed first.
