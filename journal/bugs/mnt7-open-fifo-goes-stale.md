# An open FIFO went stale after its removal (mnt7)

**Found by** a model testing the mount.

**Symptom.** 10 s after `mkfifo p; exec 3<>p; rm p`, `fstat` gave `ESTALE`, so `cat <&3` failed.

**Cause.** The kernel sends no `OPEN` for a special file, so its inode had no hold and was reclaimed.

**Fix.** `GETATTR` of a reclaimed FIFO, socket or device gives the last seen attributes and a link count of 0, at no cost. `fchmod` of it, and any call on an `O_PATH` descriptor of a reclaimed regular file, still gives `ESTALE`.

**Not fixed: known40-open-file.** A hold is registered 1 to 1.5 s after the open, so a mount that is suspended sooner loses a file that another client removes. Committing the hold in `open` would
add a round trip and a Raft commit to every `open`, which now has none. Keeping all removed files while any mount sleeps would stop reclamation for 24 hours. Neither was built.

**Test.** `TestOpenFilesOutlastTheGracePeriod`.
