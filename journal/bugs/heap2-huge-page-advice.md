# heap2: the advice for huge pages could stall a server

Found by a model reviewing the use of libraries. It was not reproduced.

- **Cause:** under the kernel's default `defrag=madvise`, a fault in advised memory reclaims and compacts directly. A storage server with a full page cache is the worst case.
- **Fix:** the advice is removed, with its test. [Its runs](../cost-per-call.md#huge-pages-for-the-heap) had shown no gain at a fixed rate.
- **Cost:** those runs saved 12 to 24% of the CPU time in a closed loop, on a loaded machine and a growing heap. At full size and a fixed rate, [new processes took 15% more CPU time, and had about twice the p99](../full-size-time.md#after). A kernel in the mode `always` still uses huge pages.

## Question for a small cluster

Do huge pages halve the p99 in alternating runs, in which role, and also in a process that is minutes old? And what keeps the bound on name changes at its floor?
One shared machine cannot show a p99. 3 metadata, 12 storage and 6 client machines at 20,000/s load each metadata server about as the full size does.
