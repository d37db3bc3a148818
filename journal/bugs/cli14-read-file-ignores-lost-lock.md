# cli14: `ReadFile` ignores a lost lock

**Found by** a model testing the SDK, the commands and WebDAV.

**Symptom.** A holder that was paused past its session read the next holder's unfinished write with `ReadFile`, and got no error.

**Cause.** Only `File.ReadAt` checked the locks. `Get` did not for a file that it reads without a pin.

**Fix.** `Get` checks after its one read, and every pin of the SDK is checked once it is taken. A generation that was pinned under the lock stays valid, so reads of it need no check.
Pins used to fail like mutations, after the loss of any lock. That hid the bug for large files, and refused large reads of unrelated ones, so they no longer do.

**Cost.** None for a file without locks. Otherwise that of `ReadAt`: a round trip after another client's change.

**Test.** `TestEveryReadReportsALostLock`.
