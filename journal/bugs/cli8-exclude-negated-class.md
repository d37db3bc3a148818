# cli8: `--exclude '[!0-9]*'` excluded the opposite set

**Found by** a model comparing the commands with sh, tar and rsync. `[[:digit:]]*` also matched nothing, silently.

**Cause.** Go's `path.Match` negates only with `^`, and has no named classes.

**Fix.** `[!` becomes `[^`, and `[:class:]`, `[=c=]` and `[.c.]` are refused. A class that starts with a literal `!` must escape it.

**Tests.** `TestExclusionClassesFollowTheShell`, `FuzzTranslatePattern`.
