# guard1 to guard7: guards for rclone broke its ordinary use

**Found by** a model testing the fixes of 60da8ca. Each case worked with 3236469.

**Cause.** rclone's requests have no conditions, and do not state their purpose. The server inferred that from their order and timing, and ordinary use sends the same sequences.
Also, `rclone mount` cannot report every refusal to the program. This was the third series of regressions from such inferences, so they were removed instead of refined.

## Failed attempts, now removed

| Guard and commit | Symptom | Reopened |
| --- | --- | --- |
| `checkRcloneRange`, 60da8ca: 409 for a range of a file that had changed since its listing | guard1: an acknowledged append through `rclone mount` was lost. guard2: a growing file could not be downloaded, and rclone 1.60 destroyed the previous local copy. | remote8, remote11 |
| `checkRcloneDiscard`, 60da8ca: 409 for a `DELETE` after an overwrite | guard3: `rm` in `rclone mount` exited with 0 and left the file. guard7: `git checkout` left the other branch's file. | remote3, also for a local source |
| `removeReportedVersion`, 60da8ca: 409 for a `DELETE` of a file that had changed since its listing | guard3 after another client's write. The fixing model showed it with both rclone versions. | remote9 |
| `recordCopy`, 60da8ca: a `COPY` counted as an upload | guard4: `rclone delete` failed after two copies within 10 s, because rclone 1.73 verifies them on another connection. | dav1 for a `COPY`, even without a retry |
| `backdateRecentTime`, 4fad571, and 60da8ca for `PROPPATCH`: a recent time was stored a second early | guard6: `rclone bisync` 1.73 reported a conflict after edits on one side, and renamed the file. | The last case of known10, and remote6 |

## guard5: narrowed

A changing file could not be uploaded with `--local-no-check-updated --ignore-checksum`, because rclone still sends `OC-Checksum`. The server now accepts a mismatch
if the request has `X-Omit-Checksums`, or if the path is missing at the end of the body. In neither case can rclone's comparison of checksums cost an old version.

An overwrite without that header still gets 400, which changes nothing. Its request equals that of [remote10](remote10-rclone-discards-copy-of-busy-file.md),
where accepting it loses the previous copy. 3236469 had neither bug.

## Rejected, without building them

| Option | Why |
| --- | --- |
| Shorter time limits, or a generation that stays pinned between ranges | They infer from timing too. |
| Refusing a `COPY` whose `X-OC-Mtime` is not the source's time | A busy file is reported with an early time, so copies that would pass their verification would fail. |
| Serving no checksums | `--checksum` would skip edits again. |

**Cost.** The reopened bugs were all in 3236469. remote3 and dav1 are wider than there: listings now have checksums, so a change that keeps the size triggers them too.

**On real processes,** with rclone 1.60.1 and 1.73.3, the scripts of guard1 to guard7 and of remote1, 2, 4, 7 and 10 pass. Those of remote5, 6, 8 and 9 fail with both versions,
and those of remote3 and remote11 with 1.73.3. Each reopened bug disappears with its workaround from the README.

**Tests.** `TestRcloneReadsRangeOfChangedFile`, `TestRcloneMountDeletesChangedFile`, `TestRcloneDeletesRepeatedCopy`, `TestRcloneUploadsChangingFile` and
`TestRcloneUploadKeepsRecentTime` failed before. The tests of the removed guards now assert the file's contents, and are expected to fail.
So does that of dav1, which expected 409 for requests that an ordinary copy sends too.
