# ops1, elsewhere: storage servers with one name, and swapped drives

**Found by** a model testing operations, which showed no loss.

**Symptom.** Two storage servers with one name took turns in the placement map. Two drives that were swapped under a running server stayed
open, and each store created its next files on the other's drive.

**Cause.** A heartbeat replaced the address of its name unconditionally. The drives of one server had equal identity files, and the periodic
check only required that one existed.

**Fix.** A heartbeat from another address is refused until the first has been silent for the down timeout. Each identity file has a random
drive ID, and a store whose file has changed is closed and opened again.

**Cost.** A storage server that moves to another address registers up to 3 s later.

**Limit.** A store opens files by path, so it can still write to the other drive until the next check. That concerns one server's copies.

**Tests.** `TestSecondStorageServerWithSameNameWaits`, `TestSwappedDrivesAreClosed`.
