# dav7: rclone 1.73 overwrote files after a failed listing

**Found by** a model running the control of share5.

**Symptom.** `rclone copy --ignore-existing` replaced existing files after the listing of their directory had failed: without a vendor, for a file with over 1 GiB of holes, and in an outage.
The first two are regressions against 3236469, which answered those listings. rclone 1.60.1 uploads nothing.

**Cause.** `fs/march/march.go` matches the two listings before it checks their errors, so every source seems new.

**Fix, for a missing vendor.** Such an rclone sends no `X-OC-Mtime`, and can list nothing. Its `PUT` onto an existing file gets 403. The check has no state.

**Fix, for holes.** They are hashed like data. After an outage, rclone overwrites Apache's files too.

**Fix, for a damaged file.** The listing succeeds. That file's checksum property has the status 500, and `unreadable` in place of each digest. rclone ignores a property's status, and takes an
empty digest for a match, so the property keeps that text. A whole `GET` of a version that was found damaged reads it first and fails before the body, because rclone 1.60 overwrites its local copy in place.

rclone 1.60.1 and 1.73.3 did the same on real processes, with a file of 3 MiB whose first MiB was intact, one run per case:

| Command | Result |
| --- | --- |
| `copy --ignore-existing`, `copy --update` | The other file stays. `--update` replaces the damaged one by its source. |
| `move`, `moveto` to the volume | The source replaces the damaged file. |
| `sync`, `move` from the volume; `check` | Exit code 1. The local copy and the damaged file stay. |
| `move --checksum=false`, with equal size and time | rclone deletes the source. It does so with an unreadable file of Apache 2.4 too, even with `--checksum`. |

Only reasoned about: a status for the whole resource makes rclone take the file for absent, so `sync` deletes the intact local copy. A failed size or time would also protect the last row, but both are known.

**Rejected, without building it.** Recording the failed listing, as for [a lookup](share5-rclone-overwrites-after-failed-lookup.md). One failed listing would make the server refuse
the pending uploads of `rclone mount`, like the [guards that were removed](guard1-rclone-guards-broke-ordinary-use.md).

**Cost.** Without a vendor, `rclone rcat` replaces no file. Its verification already failed.

**Tests.** `TestDamagedFileFailsOnlyItsChecksumProperty` fails without the fix.
