# remote1, remote2 and remote4: rclone deleted trees that it had not seen

**Found by** a model testing WebDAV with rclone 1.73.3.

| Bug | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| remote1 | A copy or move of a file within the volume deleted a directory of that name. | That rclone always sends `Overwrite: T`, for which RFC 4918 deletes the destination. | rclone gets 409 if the destination exists and either side is a directory. |
| remote2 | Two concurrent moves into one new directory lost a tree in 32 of 40 rounds. | The same. | The same; then 0 of 40. |
| remote4 | With `//` in the URL, or a slash after a file's name, `sync` deleted the local files. | rclone ignores hrefs outside the path that it requested, so the listing seemed empty. | Such a listing gets 400. |

**Failed attempt.** Refusing `.` components too broke `rclone ls remote:.`, which rclone resolves correctly.

**Tests.** `TestRcloneReplacesNoDirectory` and `TestRcloneGetsNoListingThatItTakesForEmpty` failed before. The reproduction scripts pass.
