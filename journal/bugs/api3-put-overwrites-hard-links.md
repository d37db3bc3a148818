# api3: an rclone upload overwrote the other hard links of a file

**Found by** a model testing the SDK, the commands and WebDAV. It was a regression from 481206d, the fix of [known32](known32-webdav-lock-holder-erases-writes.md).

**Symptom.** `a` and `b` were hard links in the volume, and separate files in the source. Each `rclone sync` exited with 0 and gave both the contents of one. `rclone move` then deleted the only copy of the other.

**Cause.** Every `PUT` of a file with several hard links wrote in place, so that an editor's save would reach all names. But WebDAV shows the names as independent files, and the second release
documents that a plain `PUT` replaces one name.

**Fix.** Only a `PUT` with a condition or with the token of the file's lock writes in place. Such a client edits a file that it has read, which is the case of known32. Any other links a new file.

**Rejected.** Deciding by `User-Agent`: every other synchronization tool would keep the loss.

**Cost.** An editor that neither locks nor sends a condition separates its name from the other links, as in the second release.

**Tests.** `TestUnconditionalPutKeepsOtherHardLinks` failed before. Two tests used a plain `PUT` to get a write in place, and now send a condition or a token:
`TestPutWithConditionOrTokenReachesEveryHardLink` and `TestInPlacePutToRenamedFileEvaluatesItsConditions`. The scripts of api3 and known32 pass on real processes.
