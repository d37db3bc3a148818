# api2: an rclone upload overwrote another file through a symbolic link

**Found by** a model testing the SDK, the commands and WebDAV.

**Symptom.** The volume had `current -> v1`. `rclone copy --ignore-existing` of a regular file `current` exited with 0 and replaced `v1`.

**Cause.** Listings omit symbolic links, so rclone takes the name for free, and a `PUT` follows the link. The same holds for every name below a link to a directory, and for the destination of a `COPY` or `MOVE`.

A second loss appeared in reading: a failed upload was on record under the request's path, but rclone's cleanup was looked up under the resolved one. So that `DELETE` removed the old file.

**Fix.** A `PUT`, `MKCOL`, `COPY` or `MOVE` of rclone gets 403 if its output path has a symbolic link in any component. The message names the resolved path. The cleanup uses the request's path.

| Rejected | Why |
| --- | --- |
| Replace the link | It removes an entry that rclone has not seen, even with `--ignore-existing`. |
| List a link as its target | A cycle makes the tree infinite, and `rclone sync` would delete the files behind a link. |
| Allow a new file behind a link | The same run can upload another file to the resolved path, or delete it as extraneous. |
| Refuse for every client | The second release documents that a path through a link resolves. As with `cp`, other clients still write through one. |

**Cost.** rclone cannot upload to a root that is named through a link, because the server does not know the root. Each of those requests resolves its path twice more, which was not timed.

**Tests.** `TestRcloneWritesThroughNoSymbolicLink` and `TestRcloneCleanupThroughSymbolicLinkKeepsOldFile` failed before. The script passes with rclone 1.60.1.
