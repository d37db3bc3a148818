# Skipping finished files by default

## Problem

A rerun of `put -r` or `get -r` copied everything again unless it had `--resume`, which compares sizes and modification times.
That cannot be the default: reproducible builds give every file one time, so a changed file of the same size would be skipped
silently. `cmd/blindfs/testdata/rerun.txtar` holds these cases.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Also require the copy's change time to be later than the source's | Wrong when an older tree is copied over a newer one, and it compares two machines' clocks |
| Compare contents | Safe, but it downloads everything, so a `get` gains nothing |
| Store the source's version in an extended attribute of the copy | Many local file systems have none, and it leaves metadata on users' files |
| **A local checkpoint of digests of both versions** | Chosen. Every failure of it only repeats a copy. |

A local version is the inode and change time, which no program can set. As in Git's index, a file can change twice within one tick
of that time, so a source that changed in the last 2 s is not recorded. It costs one more `Stat` on each side per file.

In one run on a loaded machine, `put -r` of 418 files and 260 MiB took 1.52 s, and its rerun 0.22 s.
