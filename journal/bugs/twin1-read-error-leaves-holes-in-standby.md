# twin1: a transient read error in the primary left a permanent hole in the standby

Found by a model testing the fix of [site10](site10-uncopyable-file-stops-mirror.md), which caused it.

- **Symptom:** all copies of a new block returned EIO during one round, and then healed. After a later promotion, the file and its snapshot were unreadable.
- **Cause:** the round imported the block under a random write ID. No later round visited the file, and the refill of [rep9](rep9-standby-lacks-blocks.md) asked the primary for that ID.
- **Fix:** the standby's map has the primary's write ID, with or without the block. So the standby reports the block as missing, and the refill copies it once the primary can read it, also for snapshots. The refill reads a damaged range block by block, as a round does, so a lost block withholds no other.
- **Rejected:** a retry of the round with a timeout, since a longer outage leaves the same hole. One operation per refilled block, since a storage server refuses a second operation for a fragment with unconfirmed blocks.
- **Cost:** the file is damaged on the standby until the next refill, 20 to 40 s after the primary can read it, or longer after a slow refill. `mirror status` can exit with 7 for up to 64 s more, the backoff of the reconciliation in the standby. Each refill copies the readable part of a range with a lost block again. The maps are now equal, so `switch` refuses such a standby for its incomplete placement groups, after 60 s, and does not name the file. `TestUnreadableBlocksStopNoOtherFile` expects that message.
- **Test:** `TestStandbyGetsBlocksAfterTransientReadError`, `TestLostBlockStopsNoRefillOfItsRange`, `TestRefillCompletesPartlyCopiedRange`, `TestSwitchRefusesBlocksThatItsOwnRoundCannotRead`.
