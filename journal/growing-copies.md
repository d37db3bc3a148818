# Copies of growing files

## Problem

`cp` calls `copy_file_range` until it returns 0. Each call is a commit, as slow as an append, so the copy of a busy log never ended. With four
appenders, a copy exceeded 50 calls whether they used another mount, the same one, or the same one with `--write-back`.

## Appends of another mount

The mount caused this itself, by refreshing the kernel's size in every call that reached it. Once per copy is enough to include everything that
was acknowledged before the copy began.

## Appends of the same mount

Each of them raises the kernel's size.

| Option | Verdict |
| --- | --- |
| Delay appends until the copy has caught up | Built, because it changes no result. Copies still exceeded 50 calls. The likely cause: the kernel cuts a call at its size and then takes the source's lock, which the delayed append holds. So every call is one append behind. |
| Fail the call, so that `cp` falls back to `read` (reasoned) | Other programs report the error. |
| Return 0 after any call that reached the end (reasoned) | A program that drains a finished log would lose its tail. |
| **Return 0 after 8 calls in a row that asked for more than there was, and during each of which the file grew** | The copy has the file as it was when the previous call began. |

That 0 is not linearizable as a single call, like the kernel's own at a stale size. The loop as a whole is. It takes an append during the
very call, and tracing, to exclude a caller that asked for a byte count that it knows to exist.
