# The number of reads reveals the length (partly fixed)

**Found by** the model that wrote [the rule for aligned lengths](../aligned-lengths.md).

## Cause

Each read without a lease sends a lookup, so servers can count the reads in the edge block. A mount with leases requested one in the
background, but kept sending lookups until the grant and the first renewal had arrived, and again after every idle time of 5 s.

## Fix, for clients with read leases

A read that starts in the edge block, and has that block cached, waits for the requested lease or for its renewal (`readlease.Cache.WaitForLease`). It then
needs no request. It still checks the lease, so reads stay linearizable.

`TestLeasedReadsHideLengthWithinEdgeBlock` compares all requests, for buffers from 1 byte to 1 MiB. Before the fix, two passes over files of 0, 1 and 4,000
bytes with a buffer of 512 bytes sent 2, 3 and 4 lookups. They now send 1. On a cluster of real processes, a mount that had been idle for 7 s read 0, 100 and
4,000 bytes in buffers of 64 with 1, 3 and 3 lookups, and now with none.

**Cost.** Such a read waits for up to two round trips, and if the lease is refused it then sends its lookup. Each of the two waits ends after 1.7 s.
No read waits for a renewal after one has failed (`TestEdgeReadsDoNotWaitWhileRenewalsFail`). No additional lease is requested, so writers wait no longer.

## What remains

The SDK and mounts without leases, and files whose lease is refused: contended ones, or any file under a modified server.
`TestSequentialReadsHideLengthWithinEdgeBlock` shows it as an expected failure. Mapped reads are untested.

A read must see an append that another client completed before the read began. Without a lease, the reader must therefore receive a message
that was sent during each call, and servers see when. Additional lookups cannot hide these in general: the client does not know whether or when the program will
read again. After a short read, one program reads once more and another stops, while both stop after an empty read. No fixed number of lookups per read
evens out both programs before they close the file.

| Option | Verdict, by reasoning |
| --- | --- |
| Leases for every client | A paused virtual machine then reads stale data, which is why `--leases auto` excludes it. |
| Pad small buffers at close, to the count of a full edge block | The padding has the client's pace, not the program's. It also reveals the buffer's size, which many programs derive from the length. |
| Lookups at a constant rate while a file is open, and each read waits for the next | Not built. Every open file then loads the metadata servers, and the time until the close counts the reads. |
