# stor1: a transient read error erased every copy

**Found by** a model testing the storage servers. Three servers shared a device that returned `EIO` for 0.2 s during one `cat`. Afterwards all
123 blocks were gone: each server had zeroed its intact copy.

**Cause.** A block that failed two reads lost its location and entered the erasure queue at once. Three other paths did the same:

- Compaction removed a segment that it could not read.
- A start without a segment file forgot its blocks, so the file was deleted if it returned.
- A move ended when every peer answered `Corrupt`, and the former holder erased its copy.

Repair also dropped a damaged block without its operation, so one whose commit was still pending counted as garbage.

**Fix.** Damage is a flag on a block that keeps its location.

- Reads try flagged blocks. Repair fetches them from a peer, and reads them again if none has them.
- Flagged garbage takes the path of all garbage, with the checks of its operation and of the cluster ID. Truncation erases it.
- Compaction leaves flagged blocks in their segment and zeroes the rest, by ranges from the index, since the headers may be unreadable too.
- A move still ends, so a bad sector blocks no drain. The former holder keeps its flagged copy, and erases it once each server of the group has
  answered `OfferBlocks`, which fetches it if it has become readable. A server makes the flag durable before it tells a peer `Corrupt`.

**Rejected.** Answering `Unavailable` for `EIO` keeps the copy, but a permanent bad sector would then block a drain and turn exit 7 into a timeout.
Telling the two apart by time would be a timer that deletes.

**Cost.** A block without any good copy pins its segment, up to 256 MiB, until it is overwritten or deleted. An index entry with a flagged
block is malformed for the previous release.

**Tests.** `TestReadErrorsRemoveNothing` (one store) and `TestReadErrorsLoseNoBlock` (six servers, with drains, crashes and late commits) search for
counterexamples. All 20 seeds failed before the fix. `TestDrainEndsWithUnreadableBlockAndKeepsLastCopy` covers the offer.
