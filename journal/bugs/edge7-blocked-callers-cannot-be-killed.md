# edge7: with 1,024 blocked requests, no caller can be killed

**Found by** a model following up earlier findings.

**Symptom.** With the metadata servers paused and 1,100 threads in `pread`, `SIGKILL` ended no process that had a call on the mount.

**Cause.** The limit on memory was one on workers. Once all were blocked, none read INTERRUPT.

**Fix.** One worker always reads. At most 1,024 reads and writes run at once, and the others wait where a kill ends the wait.

Polling for a kill without INTERRUPT was rejected: the exit then sends FLUSH, which is behind the unread requests.

**Cost.** A waiting write holds its request, of up to 1 MiB. So that memory grows with the number of blocked threads.

**Test.** `TestCallerCanBeKilledAmongManyBlockedCalls`.
