# core5: a delayed copy of a hold applies after its release

**Found by** a model testing the core.

**Symptom.** After a mount's link had dropped packets for 1.3 s, some files that were later closed and removed stayed stored and counted until the mount ended.

**Cause.** Tokens keep a delayed release from ending a later hold, but nothing kept a delayed hold from following its release. The client had forgotten the token by then.

**Twin, a loss.** The last `UpdateHolds` decides whether the session's holds outlast it. A delayed copy from before recovery was enabled ended that retention, and an open,
removed file was reclaimed during a partition.

**Fix.** From feature level 2 on, each request has a sequence, which the client raises before it releases holds or changes the retention. The shard stores the highest of each
session and ignores a request with a lower one. The reply says so, and a caller that still waits sends its request again. Opens do not raise the sequence, so they do not refuse each other.

**Rejected, reasoned only.** An operation ID would make each open wait for a slot, and fail after a lost lock. A record of each released token grows for as long as the mount runs.

**What remains.** Clients of the previous release send no sequence.

**Cost.** One record for each session and shard with holds. An open that a release overtakes takes a second commit.

**Tests.** `TestDelayedHoldAfterItsReleaseIsIgnored` and `TestDelayedHoldDoesNotEndLaterRetention` failed before the fix. Also `TestIgnoredHoldIsSentAgain` and
`TestHoldSequenceIsDeletedWithItsSession`.
