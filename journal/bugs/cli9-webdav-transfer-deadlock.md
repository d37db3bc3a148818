# cli9: streamed copies deadlock the WebDAV server

**Found by** a model testing the SDK, the commands and WebDAV.

**Symptom.** 32 `GET`s that each fed a `PUT`, as rclone does between two remotes, stopped every transfer of the server.

**Cause.** Downloads and uploads shared 32 slots, and held them while they waited for the client.

**Fix.** A download never waits. 32 of them have a growing read-ahead, and the others read 64 KiB at a time until a slot is free.
Separate limits alone are not enough: with more than 32 copies, the running uploads can be those whose downloads wait.

**Cost.** Up to 512 MiB of read-ahead beside the uploads' buffers, and 64 KiB and a pin for each further download.

**Test.** `TestDownloadsThatFeedUploadsDoNotDeadlock`, in which the last downloads feed the first uploads.
