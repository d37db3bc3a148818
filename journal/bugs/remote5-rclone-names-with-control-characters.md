# remote5: `rclone sync` deletes its copy of a name with a control character

**Found by** a model testing WebDAV. It is open, and no code was tried.

**Symptom.** Every second `sync` from the volume deletes the local copy of a name with a tab, a carriage return or U+201B. `rclone move` of two names that it encodes alike loses one.

**Cause.** By default rclone's local backend encodes such names and its WebDAV backend does not. The reproduction script passes with `--webdav-encoding Slash,Dot`.

**Rejected.** Requests do not show that option. So refusing the listing would also refuse an rclone that has it, for every directory with Finder's `Icon\r`.
Encoding names in the server would break such an rclone, and hide the files that rclone has uploaded under encoded names.

**Test.** `TestRcloneGetsNoNameWithControlCharacter` is expected to fail.
