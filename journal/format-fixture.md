# The fixture of format 1

## Problem

What the first release stores must open in every later one. Unit tests write and read with the same code, so they pass when both
sides change together. That had happened: the name hash changed along with its test vector, and builds from before and after
gave "not found" for each other's files.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Test vectors for each record | The seals and the keyring have them. They miss Pebble's keys, the Raft commands and file names. |
| Build the old release in the test | It needs the history and the old dependencies, forever. |
| Disks of the simulated cluster | They have no configuration, certificate or identity files, which users store too. |
| An archive of a real `dev up` directory | 1.3 MB, because ciphertext does not compress and has four copies with the backup. |

## What the archive needed

- **Both a clean stop and a kill.** The first key epoch is in Pebble's tables. The second ends with `SIGKILL`, so the test also replays
  Raft commands and storage records, whose meaning is part of the format.
- **No expiry.** Certificates last ten years, and the test would have failed in 2037. Issuing new ones in the test would not check the
  stored ones, so the writer signs each again with only its end date changed.
- **Fixed addresses.** They are part of the metadata servers' state. The cluster has a loopback address of its own, which only Linux
  routes, and a file lock keeps two runs on one machine apart.
- **Expected bytes that do not come from blindfs.** A table of changes is applied to a slice.

The archive has no lock, pin, quota, certificate revocation, Raft snapshot in transfer, compacted segment or unfinished cut.

## Feature level 1

Its archive adds snapshots, a hold, an increment, an unconfirmed restore and a WebDAV lock. The cluster has also grown from 3 to 4 metadata
servers and from 3 to 6 shards, each storage server has two drives, and a client still holds read leases when the servers are killed.

No read shows a stripe record or a lease, and the earlier contents produced neither: no write filled two map pages. So `TestGrownClusterOpens`
first counts those keys in the databases. The one large file is in a volume without a backup, which saves two of its copies.
The archive has no archived Raft entries and no `cursors.json`, which are only hints, and no shard in the middle of a move.

## Feature levels 2 and 3

The first archive of level 2 predates that release's last changes, so `format-1-level-2-final` is from `2009b4a` itself. Both of level 3 are from `b561d7c8`.

People, groups, a wall, disabled devices, the trash, the file audit, a volume that ignores case and their backups are in `format-1-level-3-sites`, with a standby that has mirrored them. One archive for everything
would have needed other block counts in the shared checks, because the mirror's snapshots retain old blocks. The tests resume that mirror, switch to its standby, promote it, and restore the backups into an empty cluster.
No archive has a promoted or fenced site, an unfinished round, or a snapshot that a failback has kept. The counters that prove a disk current are removed, as by a reboot.
