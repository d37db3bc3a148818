# heap2: the advice for huge pages could stall a server

Found by a model reviewing the use of libraries. It was not reproduced.

- **Cause:** under the kernel's default `defrag=madvise`, a fault in advised memory reclaims and compacts directly. A storage server with a full page cache is the worst case.
- **Fix:** the advice is removed, with its test. [Its runs](../cost-per-call.md#huge-pages-for-the-heap) had shown no gain at a fixed rate.
- **Cost:** those runs saved 12 to 24% of the CPU time in a closed loop, on a loaded machine and a growing heap. At full size and a fixed rate, [new processes took 15% more CPU time, and had about twice the p99](../full-size-time.md#after). A kernel in the mode `always` still uses huge pages.
