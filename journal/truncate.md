# Splitting truncate between a keyless server and a keyed client

## Problem

A truncate to an unaligned length has two halves. The server can drop whole blocks and record a block count. Only a
client can decrypt the block that the cut lands in, zero its tail and seal it again. If the halves take effect at
different times, there is a state "shrunk, edge not rewritten". A reader or an extend in that state sees cut bytes, and a
client that crashes leaves it behind for good. A concurrent write to the same block makes it worse: one of the two
read-modify-write cycles is lost.

## What other systems do

I checked the two that the decision leans on in their sources. Lustre, eCryptfs and JuiceFS are from our earlier survey
and were not checked again.

| System | Order of steps | Consequence |
| --- | --- | --- |
| CephFS with fscrypt | The client sends the resealed last block inside the size change, with the inode's `change_attr` (`fs/ceph/crypto.h` in Linux). The metadata server journals both and writes the block to storage later. | In ceph/ceph pull request 66519 a read reaches storage before the block does and fsx fails; a comment of 2026-04-13 says that the fix only narrows the window. A concurrent change gives `EAGAIN`, and the kernel patch retries 20 times at about 50 ms. The block is sent only for an unaligned shrink (pull request 43588), which tells the server that the length is unaligned. |
| gocryptfs | Read the kept bytes, cut the backing file to the block boundary, append the kept bytes (`truncate` in `internal/fusefrontend/file_allocate_truncate.go`). | A crash between the last two steps loses up to 4,095 bytes that the user meant to keep. |
| Lustre, eCryptfs | Zero the tail in place, then shrink. | A crash leaves the old size with a zeroed tail. The server knows the true length. |
| JuiceFS | Nobody rewrites the block; metadata clips it at a byte offset. | Atomic, but metadata holds the true length and the cut text stays decryptable. |

## Options

Only the last was built. The others fail a promise by construction, so a measurement could not rescue them.

1. **Server first, client repairs under a lease.** The size shrinks, and the file is marked "edge dirty" until some keyed
   client rewrites the block. Readers must mask by the sealed length, and every extend must first repair. A crashed client
   leaves cut plaintext readable to key holders for as long as nobody writes. It also adds a state to every other path.
2. **Block inside the metadata request, stored afterwards** (Ceph's). One round trip fewer, but the block travels through
   the Raft log, and reads must consult metadata for a block that has not reached storage. Ceph's open bug is that read.
3. **A sealed "valid bytes" count and no rewrite.** The fastest truncate. The next extend has to rewrite the old edge
   instead, so an extend gains a read set, and the cut bytes stay on disk in a live block.
4. **Copy-on-write, block first, one commit.** The client stores the new edge block under a fresh write ID. Nothing refers
   to it yet. One Raft command then cuts the map, installs the block and swaps the sealed length.

## Decision

Option 4. There is no intermediate state to be in: before the commit the new block is an orphan, and after it the
truncate is whole. A crashed client needs no recovery, only garbage collection.

Three details came out of writing the client:

- **A truncate does not depend on the old length.** Plaintext past the length is always zeros, so the new edge block is
  "the old version of that block, or zeros, with the tail cleared", whether the file shrinks or grows. The commit names
  only that one block in its read set. Appends at the far end of a log therefore cannot make a truncate conflict, as they
  do under Ceph's inode-wide check. Shrink and extend are the same code and the same request.
- **An aligned truncate still reads and writes an edge block**, and so does a truncate to the current length. Skipping them
  would tell the server where in the block the length lies.
- **A damaged block must not block a truncate that discards it.** The client records a failed read as a per-block error
  and raises it only if bytes of that block are kept. Truncating to the block's start, or overwriting it whole, repairs the file.

The cost is one storage write before the commit, even for a truncate to zero, so a full disk needs a reserve for it.
