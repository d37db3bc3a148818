# One recommended configuration for rclone

**Problem.** Each known issue of rclone had its own flags, and nobody had run them together.

**Method.** A model ran each case on real processes with rclone 1.60.1 and 1.73.3, once for each version and configuration. A TCP proxy made the concurrent change just before the
chosen request. "Defaults" has only the vendor. Both candidates add `--checksum --webdav-encoding Slash,Dot --multi-thread-streams 0`.

| Case | Defaults | A: `--ignore-checksum --ignore-size --low-level-retries 1` | B, chosen: `--disable Copy` |
| --- | --- | --- | --- |
| known10 in both directions, remote6 | Loss | Correct | Correct |
| remote5, 12 names | Loss | Error for 2 names with U+201B | As A |
| remote11 | Mixed | Correct | Correct |
| remote3 within the volume | Loss with 1.73.3 | No loss | Error, and the old version stays |
| dav1 within the volume | Loss | Correct | Correct |
| remote3 after an upload; after a download with 1.60.1 | Loss, exit code 1 | Correct | Loss, exit code 1 |
| dav1 with a verification that is 11 s late | Loss | Correct | Loss |
| `move` into the volume, source overwritten during the upload | Not run | **Mixed file, source deleted, exit code 0** | Correct |
| `move` into the volume, append before the verification | Correct | **Loss, exit code 0** | Correct |
| remote9, remote8, share5, dav2, dav3, dav6, dav7, guard5 | Remain | Remain | Remain |

**Decision.** A was the README's advice for remote3 and dav1, and the first choice. But rclone checks a local source for changes only while it hashes it, so A replaces
the reported loss of an old copy by the silent loss of the only one. It also needs the retry limit: with 10, rclone 1.60.1 resumed a broken download from another version.
B keeps every check, and sends a copy within the volume through `PUT`, where `OC-Checksum` protects the old version.

**Flags instead of variables.** With `RCLONE_CHECKSUM=true`, rclone 1.73.3 ignored `--checksum=false`, and skipped an edit under `X-Omit-Checksums`.

**No server change for remote5.** Requests do not show the encoding, so [the earlier reasons](bugs/remote5-rclone-names-with-control-characters.md) hold.

**rclone's retry of a `PROPFIND` has no body,** because the first attempt has consumed the buffer. It equals a request without a vendor, and gets that 403, whose message now says so.
An answer without checksums would make `--checksum` compare only sizes.
