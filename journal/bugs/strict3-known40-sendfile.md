# strict3, known40-sendfile: `sendfile` and the kernel's size

**Found by** `blindfs chaos` (strict3), and by a model that ran the documented limits as scripts.

## strict3: zeros during another client's truncate (rarer, still open)

The guess was that [page leases](known18-stale-mappings.md) would end it. Its test passed once and failed in the next run.

**Cause.** By reading, the thread that lowers the kernel's size later zeroes the rest of the new last page. The file can have grown again by then, and that page be in a pipe with newer bytes.
The `SETATTR` that resets the size at an `open` could also raise it over a page that a newer, short `READ` had filled with zeros.

**Fix.** The last page is evicted, and `READ`s are held back, until the size is lowered. No raise starts until the lowering thread has finished. The reply to a `SETATTR` takes the size of a newer `READ`.

Eight processes opened and copied a file for 25 s, without the refusal below, while another mount appended and truncated. Runs of a row were concurrent.

| Change | Copies with zeros before | After |
| --- | --- | --- |
| Order lowering and raising | 18 of 18,613 | 1 of 17,989 |
| And limit the reply to `SETATTR` | 1 of 13,031 | 0 of 51,878 |

The second row is too few to show a gain. The end of a program's own `chmod`, or of a `stat` before the file's first page, is still not known to the mount. And the kernel takes a page before it reads the
size, without a lock. That race alone gave no zero in 55 million calls of `splice` by idle-priority processes during 16,000 appends, but a kernel with full preemption was not tried.

A run of `chaos lasting` by a user other than root showed it three times in 57 s, on the mount that may not trace. One copy had zeros from the truncate's length through the next page. `chaos` first reported that as a violation of
linearizability. b6c66bf named it `zeroed page tail`, which a second reader found less strict, because the tests then excused it on root's untraced mount too.
It is now `zeroed next page` (strict3-page), and an expected failure only for another user's. The cause of the second page's zeros was not examined.

## known40-sendfile: every `sendfile` was refused (partly fixed)

Its pages are now under a lease, so it is refused only where strict3 is likely: while the mount has the file open with `O_APPEND`, or has seen its size change twice in 5 s. That also keeps
copies from putting leases on a shared log. Its pages are evicted after 250 ms, which bounds what a stopped mount can leave stale. Setting `O_DIRECT` on the caller's descriptor (reasoned) would be exact,
but needs an `EINTR`, which fails programs that fall back only on `EINVAL`.

**Tests.** `TestCachedPagesAndSizeAreCoherent/Sendfile*`, and `TestUnrefusedSendfileReturnsNoZerosDuringTruncates`.

## The padding of known5

[That attempt](known5-false-end-of-file.md) helped neither bug. Both come from `filemap_splice_read`, which `do_splice_read` skips only for `O_DIRECT` and DAX, and `fuse_splice_read` only on some kernels.
