# acl3 = win2: any leaver locked readers out over SMB

**Found by** models testing people and groups (acl3) and SMB (win2).

**Symptom.** After `person disable` or `group remove`, each open of a reader failed with `STATUS_ACCESS_DENIED` until a writer changed the volume.

**Cause.** An SMB open stores a sealed lock record. Servers refused the exposed key, which only a writer may renew.

**Fix.** The gate accepts a reader's lock record under the newest key while that is exposed and not otherwise retired. A writer's lock still renews the key. Letting readers renew would let them lock every member out, and opening without a record would break share modes.

**Cost.** A leaver who obtains a server's disk can read the ranges and modes of readers' locks from before the renewal, and from up to a second after it, because a renewal waits for no gate.

**Test.** `TestWritersReplaceKeyOfDisabledDevice`, which required the refusal before.
