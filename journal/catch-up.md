# Catching up after a long absence

## Problem

In the [scale run](scale.md), a metadata server that was down for a minute needed snapshots, and 2 GB of them took 69 s: ten hours per TB.

- `mixed` wrote 15.2 MB of Raft log for 81,000 mutations, about 190 bytes each. At 40,000/s, the 256 MiB in memory last at most 35 s, and an hour is 27 GB (extrapolated).
- The receiver already built and ingested sstables. The sender waited for each 256 KiB chunk, so reading, sending and writing took turns.
  That gave 18 to 46 MB/s over loopback, or 6 to 15 hours per TB, and 3.5 MB/s at a simulated round trip of 60 ms.

All real times below come from one 32-core AMD EPYC virtual machine whose load average was 200 to 430 from other work. Only ratios mean much.

## Where old entries live

| Option | Result |
| --- | --- |
| Truncate the shared log later | Reasoned: no extra write, but the groups' records interleave. One group's catch-up reads all of them, or needs an index entry per record. Segments are no longer recycled. |
| Serve `raft.Storage` from the disk | Reasoned: Raft would read the disk under the group's lock. |
| Always keep an hour | Reasoned: every healthy cluster would pay the space, and keep superseded names and keys for that hour. |
| **While a peer lags, copy applied entries into an archive, in runs of 256 KiB per group** | Chosen. It writes the log twice, but only during an outage and off the commit path. Its entries are committed, so none is ever replaced, and losing it costs only a snapshot. |

Servers already polled each other's status every second for disk space, and that status has the commit indices. So followers know what to keep without a new message.
The leader sends runs as ordinary appends, which the first release accepts.

`BenchmarkArchive`, three runs, with commands of 128 bytes in four groups:

| Commands missed | 400,000 | 4,000,000 |
| --- | --- | --- |
| Catch-up, commands/s | 483,000; 716,000; 1,029,000 | 582,000; 763,000; 468,000 |
| Start of a server with this archive, ms | 70; 54; 61 | 201; 70; 104 |
| Its index, built afterwards from a warm page cache, ms | 8; 8; 6 | 47; 27; 49 |
| Heap of the two running servers, MB | 254; 255; 293 | 495; 548; 575 |

A start reads nothing of the archive. In a heap profile at the larger size, 254 MB were the database's bounded cache, 96 MB entries and 66 MB buffers.
The archive's index takes 48 bytes per run, which is 5 to 10 MB for the hour. At these rates the hour's 144 million commands take 3 to 6 minutes beside the load.
That is extrapolated, and a lower bound: the benchmark's state machine only stores a value. The real one sets the rate, and I did not measure that.

Replay is slower per byte than a snapshot, so the leader sends the state if that is smaller than the missing entries. I first meant to weigh entries four times.
On a link under four times the write rate, the entries written during one snapshot would then call for the next, forever.

**Cost without an outage.** In six alternating pairs of `BenchmarkCluster/commit/inflight=2048`, the new throughput over the old was 0.84, 0.88, 1.01, 0.97, 0.80 and 1.09.
CPU time, taken in the first three, was 0.99, 0.96 and 1.01. The noise does not exclude a loss of 10%, though no code was added per command.

## Snapshots

Chunks now share a window of up to 16 MiB per peer. It shrinks when a chunk takes 100 ms longer than the fastest, because heartbeats wait in the same connection.
The sender no longer allocates per record, and the receiver starts writing a table to disk while it builds it. I did not measure these three apart.

`BenchmarkSnapshot`, MB/s, with records of 128 bytes and including the server's start. `dd` with `fdatasync` wrote 245, 284 and 1,100 MB/s before the three rounds.

| Groups | Size | Before | After |
| --- | --- | --- | --- |
| 1 | 100 MB | 38; 38; 35 | 37; 26; 72 |
| 1 | 1 GB | 18; 46; 43 | 50; 104; 111 |
| 4 | 100 MB | 61; 80; 69 | 127; 103; 131 |
| 4 | 1 GB | not finished; 78; 91 | 128; 150; 131 |

So four groups reached half of the disk's rate in two rounds and an eighth in the third, and 1 TB extrapolates to two hours. One stream is bound by CPU:
4.1 s per GB in the sender, five sixths of it in Pebble's iterator, and 2.8 s in the receiver. That allows 240 MB/s per group on idle cores.
Sending Pebble's files as they are would avoid both, but they mix groups, levels and sequence numbers. I did not try it.

Where only the network limits, in simulated time: 12.6 of 16.8 MB/s at 60 ms, up from 3.5, and 33.8 of 50 MB/s, with the window's growth included.

## Wrong guesses

- The first version started at the peer's commit index. After a restart that is the database's last checkpoint, which is older than what the peer had reported and so than the archive.
  Its log reaches further, so the leader now tries the first run once.
- I expected the simulation's random faults to reach the archive. In 48 seeds they caused 31 snapshots and no catch-up from it, since few outages last the seconds that it takes.
  `TestCatchUpSeeds` begins with one, and its 16 seeds had 36 catch-ups from the archive and 75 snapshots.

## Beside the first release

With real processes and 256 shards, a server of the first release caught up from the archives of two new ones in 8 groups, without a snapshot.
On an empty disk it installed 9 snapshots from them, and it sent 4 to a new server.
