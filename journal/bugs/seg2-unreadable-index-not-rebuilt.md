# seg2: an index with an unreadable sector was never rebuilt

Found by a model testing durability on real disks.

- **Symptom:** the server exited at every start, although its log was intact.
- **Cause:** only a failed checksum scheduled a rebuild. And one of several drives stayed unused after any failure, even that one.
- **Fix:** an I/O error of the index writes the marker `index-had-io-error`. The next open reads the index's files, and rebuilds it if some are still unreadable and others are not.
  A drive that could write either marker is opened again after 30 s.
- **Cost:** a lone drive's server still exits once. The check reads the whole index.
- **Tests:** `TestIndexIsRebuiltOnlyIfItStaysUnreadable`, `TestDriveWithUnreadableIndexPageReturnsByItself`.
