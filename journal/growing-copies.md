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
| Return 0 after any call that reached the end (reasoned) | A program that drains a finished log would lose its tail. |
| Return 0 after 8 calls in a row that asked for more than there was, and during each of which the file grew | Built and removed: that end of file is false. |
| **Fail that call with `EINVAL`, so that `cp` falls back to `read`** | Every result is true. A program without a fallback reports the error. |

We expected the loop of `read` and `write` never to catch up either. With `cp` 9.1, all 24 copies ended. Times are in ms, at a load average above 100:

| Appenders | Copies of each kind | False 0 | `EINVAL` at the ninth call |
| --- | --- | --- | --- |
| 4 on the same mount | 8 | 166-298 | 78-651 |
| 4 on each of two mounts | 8 | 323-418 | 465-832 |
| 4 with `--write-back` | 4 | 47-171 | 138-390 |
| 32 on the same mount | 4 | 1,498-1,814 | 1,861-2,087 |

Nothing bounds that loop, as on a local file system. By its source, a newer `cp` falls back only while it has copied nothing, so the mount also
refuses a first call during which the file grows. Tracing excludes a caller that asked for a byte count that it knows to exist.
