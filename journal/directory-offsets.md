# Directory offsets

An offset was the number of preceding entries. A program that read 64 entries, called `telldir`, read on, unlinked the 64 and sought back
skipped 448 of 1,119 files. Only the last option was built.

| Option | Why not |
| --- | --- |
| Keep the whole listing per descriptor | Memory grows with the directory, and an offset means nothing to another descriptor. |
| Keep 8 bytes per name and a cursor per page | The same, with a smaller factor. |
| The first 63 bits of the name hash, by which the server sorts | The hash starts with a 32-bit epoch. The other 31 bits collide from about 50,000 names on. |
| **That prefix, with the epoch's leading ones replaced by their count** | Chosen. It leaves 56 bits in the first epoch and 47 in epoch 1,000. |

An offset converts back to a page token, so a seek takes one request and no state. Equal prefixes get consecutive offsets, so reading in
sequence is exact, and only a seek between two such names can skip one.

The client cannot compute a hash without knowing the entry's epoch, so the server sends it. A server of the first release does
not. The client then derives it, which takes a lookup per entry in a directory that has names from before a revocation.
At first a flag in the request asked for the hashes. A run against the released servers failed with `EINVAL`: they refuse unknown fields.
