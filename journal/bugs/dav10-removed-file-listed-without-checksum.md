# dav10: `rclone move --checksum` deleted a source that had no copy

**Later.** Omitting entries caused two losses, and was replaced: see [audit1](audit1-listing-omitted-entries.md).

**Found by** a model reading the code behind the recommended configuration.

**Symptom.** A mount renamed a destination away while the server hashed other entries of its directory. rclone 1.60.1 and 1.73.3 deleted their edited source without an upload, and exited with 0.

**Cause.** The removed file was listed without a checksum, so rclone compared only sizes.

**Fix.** A listing that requires checksums omits such an entry, and a lookup gets 404. If the directory itself is gone, the listing gets 404 instead of seeming empty.
A file that is deleted after it is opened gives 503, because another can have its name. Both versions now keep the edit on real processes.

**Cost.** A file that is renamed within the directory during a listing can appear under neither name, as with `readdir` and `stat`.

**Test.** `TestRcloneGetsNoRemovedFileWithoutChecksum` failed before.
