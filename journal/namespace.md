# The namespace

## Problem

Directories need POSIX semantics, including an atomic rename and files that stay usable after an unlink, on servers that
cannot read a name. File contents are sharded by file ID, and there are no transactions across shards. Laptops are 10-50 ms
away, so round trips matter most. Alternatives without figures below were only reasoned about.

## Where the inode lives

With the inode in the file's shard, every link, unlink and replacing rename changes two shards. So the volume's shard
holds inodes and entries, and the file's shard only contents. Each namespace mutation is then one Raft command. The price
is that one volume's namespace is limited to one apply goroutine, and that `stat` needs two groups.

## Joining an entry with its file's size

Every server hosts every group, so the server joins the two reads and the client pays one round trip. The reads cannot
simply run in parallel: `put` writes a file and then links it, so a state read before the last write could be joined with
an entry read after the link, and a reader would see a partial file under the final name.

The server therefore predicts the inode from its local replica, starts both linearizable reads, and keeps the state only
if the inode turns out to be unchanged. Mean latency of 400 lookups in the simulated cluster (virtual clock, 1 ms round
trip on every link, 3 servers, 4 shards), alternating:

| Sequential | Predicted and overlapped |
| --- | --- |
| 3.50, 3.49, 3.78 ms | 3.00, 2.99, 3.00 ms |

The overlap can save at most one round trip between servers, and it saved about half of one.

## Paths

A name's hash is keyed by its directory's ID, so a client cannot hash a whole path in advance. A volume-wide key would
allow that, but would show servers which directories hold equal names. Caching entries would break linearizability.
Instead the client remembers directory IDs as hints and sends all steps at once, and the server stops at the first step
whose parent is wrong. A known path takes one round trip, and a stale hint costs only further round trips.

A sealed name binds its child, so a rename first looks up the child, and takes two round trips.

## Open files

Registering each open costs two Raft commands for a file that is typically open for milliseconds. Instead an inode without
links survives a 10 s grace period, and a client adds a hold only after a file has been open for 1 s. The leader measures
the grace period on its own clock and restarts it in each term. A client that opens a file and then cannot reach the
cluster for the whole grace period can lose it to an unlink; it gets `FileDeleted`, never wrong data.

Hold requests are resent and can be reordered. With a hold keyed by session and file, a delayed release would cancel the
hold of a later open. Each hold has a random token, so reordering can at worst keep a file until the session ends.

The orphan and tombstone queues have dense sequences and stored bounds. Polling one is a cached point read, where a
Pebble scan would step over every recently deleted item.

## Failures are outcomes too

If only successes entered the slot table, a delayed duplicate of an unlink that had failed with `NotFound` could remove a
file created afterwards. The slot table stores errors as well.

## Scale

One run on an in-process cluster with in-memory disks and a 128 MiB budget per server, on 10 of 32 cores at a load average
of 48: 256 goroutines created 1,000,000 entries in one directory (1% regular files, the rest pipes) in 205 s. Listing them
with attributes took 32 s, and returned each once; the median page of 512 took 15 ms. Creation is limited by Pebble reads
of absent keys (see `metadata-cache.md`).

## Do the tests detect bugs?

`TestTreeMatchesKernel` uses the Linux kernel as its model, so the expected errors are not my own reading of POSIX. Five
bugs were planted, one at a time:

| Bug | Detected by |
| --- | --- |
| Rename does not check for loops | `TestTreeMatchesKernel`, `TestRandomCommandsKeepInvariants` |
| Failures are not stored in the slot table | `TestTreeMatchesKernel`, `TestDuplicateRepeatsOutcome` |
| The client adds no holds | `TestOpenFileOutlivesItsName` |
| The file's state is read from the local replica | `TestLookupSeesWholeReplacement` |
| A prediction is accepted although the same inode has changed | not detected |

The last needs a write and a link to commit between the two reads of one request, which no test forces.
