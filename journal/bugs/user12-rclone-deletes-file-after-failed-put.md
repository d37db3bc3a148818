# user12: a failed `rclone copy` deleted the old file

Found by a model testing the clients and connectors.

**Symptom.** A copy over the quota got 507, and the volume then had neither version.

**Cause.** rclone assumes that a failed `PUT` leaves a partial file. Its source confirms that it sends one `DELETE` a second after any failed upload, and ignores the result.

**Fix.** The server records each `PUT` of rclone until it has succeeded with the client still connected, and refuses one `DELETE` of that path by rclone per record, with 409. It records at the start, because after a disconnect the `DELETE` can overtake the failure.

**fuse7.** A model testing that fix paused the server. rclone's `DELETE` timed out and was sent again, the abandoned copy used up the refusal, and the second deleted the file in 3 of 6 runs.
A refusal now lasts for 10 s, and is checked after the `DELETE` has its lock. The test was extended to three copies, and failed before.

**Alternatives, not built.** Answering 204 without deleting would be a wrong answer to an intended `DELETE`, which looks the same. Clearing the records at a successful `PUT` would let one rclone's cleanup delete another's upload.

**Cost and limits.** After rclone is killed during an upload, one intended `DELETE` within 10 minutes is refused. If rclone rejects an upload that the server has acknowledged, because its source changed during the transfer, it still deletes the new version.

**Test.** `TestRcloneCleanupKeepsOldFile`.
