# hist8, known26: a large append blocks the other writers

**Found by** a model that recorded histories under faults. The project had admitted known26.

**Symptom and cause.** An append of 96 MiB at 20 Mbit/s held the file's lease for its whole upload, so appends of 5 bytes waited 42 s.

**Options.** All but the last were only reasoned about.

| Option | Verdict |
| --- | --- |
| Upload before taking the lease | Impossible in this format. The offset decides each block's bytes and its index, which the seal binds, so any other append voids the upload. |
| Reserve the range, and let the others append behind it | They could not be acknowledged before the range is filled or given up. |
| Upload to a second file, which a nearby client copies | It needs a nearby client with the key. |
| Split the append | It would no longer be atomic. |
| **Yield** | Chosen. |

**Fix.** Once an operation that is not a large append has waited 26 s for one lease, the reply to a renewal asks the holder to yield. It cancels its upload and tries once more, in case the others have
finished. The second time it fails with `TooLarge`, without effect. After a lease of over 1 s, the small operations go before the large ones, so they do not wait for several uploads in a row. It needs feature level 2.

The first version took an operation for small if its client offered to combine. The script still failed: the `append` command did not offer that, because it [checks its path](cli5-write-lost-beside-conditional-change.md).

**Cost.** An append that needs over 26 s to upload now fails if others keep appending. It used to succeed at their expense.

**Left.** A mount does not yield, because it has already accepted the data; its commits have up to 32 MiB. Nor does an earlier client. Large appends do not yield to each other, because neither
would finish. Several small operations that find no combiner can wait for two uploads.

**Tests.** `TestLargeAppendDelaysSmallOnesLessThan30Seconds`. `TestLargeAppendAndSmallOnesAllSucceedWithin30Seconds` shows what is left as a known bug.
