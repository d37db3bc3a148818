# site29: one lost block of an unmirrored volume stopped every failback

Found by a model testing the operator's tools. It is a rest of shards3.

- **Cause:** a volume that no snapshot can keep needs a backup, which failed at the first lost block or lost snapshot. A fenced site can delete neither.
- **Fix:** the failback's backups log each loss and keep all the rest (`backup.Source.ReportLoss`). A lost block becomes zeros in place of its ciphertext, so it fails authentication and never reads as a hole.
  A file with lost commits keeps its name, with a mark and without contents. `backup extract` skips and reports both. A snapshot whose names are lost gets no backup. An unreachable storage server still fails the attempt.
- **Rejected:** skipping the volume, which would erase its readable files, and leaving out the lost blocks, which a restore would serve as zeros.
- **Cost:** two more requests for each file of those backups. What `cat --incomplete` could read of a file with lost commits is not kept.
- **Tests:** `TestFailbackBacksUpVolumeWithLostBlocks` and `TestFailbackBacksUpVolumeWithLostCommits`.
