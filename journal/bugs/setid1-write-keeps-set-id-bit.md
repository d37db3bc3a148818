# setid1: a write kept a set-ID bit after a recovery or an upgrade

**Found by** a model that read [the announcement of modes](../client-core.md#set-id-bits-without-a-request). Another reproduced both cases in the simulator.

**Symptom.** A descriptor was open, another client ran `chmod u+s`, and the descriptor's later writes kept the bit.

**Cause.** A writer reuses the attribute version that it has checked, until the shard of the contents reports a later announcement.

- `force-rejoin` can lose that announcement, or lose attribute versions and issue them again.
- A `chmod` that began below feature level 3 was not announced, but could apply after a writer had read the old mode at level 3.

**Fix.**

- A checked version is valid only within one recovery number, which every session ID has. A mutation checks the mode again if its operation's session shows a recovery.
- A `chmod` that began below level 3 reads the level again after it has applied, and announces itself before its reply.

**Remains.** In that upgrade, a `chmod` stays unannounced if its leader fails between the two steps and its client does not send it again.
`TestWriteClearsSetIDOfInterruptedChmodThatSpansUpgrade` shows that, and is expected to fail. A fix needs a fence in the namespace shard's log before any writer relies on a mode, which was not attempted.

**Cost.** One request at the first write of a descriptor after a recovery, and of one that a client opens before its first session on a cluster that has ever been recovered. Below level 3, one more read of the cluster group per `chmod`.

**Tests.** `TestWriteClearsSetIDAfterRecoveryHasLostItsAnnouncement` and `TestWriteClearsSetIDOfChmodThatSpansUpgrade`. Both kept the bit without the fix.
