# start1: a file that was opened while the mount started was lost in a pause

**Found by** `TestFirstTmpfileOutlastsItsSession`, which failed once on a loaded machine.

**Symptom.** After a pause of the mount, a read of an open temporary file gave `ESTALE`. The mount logged its start only after that pause.

**Cause.** The mount answers requests while it probes the kernel and starts its watchdog, but enabled session recovery only afterwards. An earlier open did not ask for the retention of its hold.

**Fix.** The mount enables session recovery before it answers a request.

**Test.** The same one. It does not force that order, so it failed only rarely without the fix.
