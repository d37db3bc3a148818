# last1: one silent storage server makes `force-rejoin` time out; last2: it refuses a missed server

**Found by** a model testing the recovery fixes. The fix of disk3 introduced last1.

**Symptom and cause.** Each metadata server waited 4 s for the silent server while it reserved a recovery number, and the command asked them in turn. With eight, its 30 s were over.

**Fix.** The reservations run concurrently. The command takes the highest number, which a majority has recorded.

**Test.** `TestForceRejoinOfManyServersWithSilentStorageServer`.

**last2.** `--lost` accepted only names that a running server's topology has, so not an added server that the survivor missed. It now also accepts the name of a server whose address
the command was given. Any other unknown name cannot be told from a typing error and stays refused; the error says that no server waits for it, and to leave it out.
There is no cost. The test is `TestForceRejoinAcceptsLostServerThatTheSurvivorMissed`.
