# Rotating the name key

A directory entry was stored under an HMAC whose key came from the first epoch key. A revoked member who later got a metadata
server's disk could therefore test guesses of names that were created after the revocation. `docs/security.md` said so in a
table, despite its guarantee that later data is unreadable to that member. Names such as `merger-with-acme.docx` are guessable.

## Options

Only the last one was built.

| Option | Why not |
| --- | --- |
| Rehash the whole volume at each revocation | A revocation takes seconds, and this takes one mutation per entry. Names that are added meanwhile still leak. |
| Rehash a directory at its first change in a new epoch | One `create` would rewrite a million entries, atomically. |
| A key per directory, fixed at its creation | Most new names go into old directories. |
| An updatable hash, which the server rekeys with a token | The token is on the server's disk, and turns the old key into the new one. |
| A hash per epoch, and every change carries all of them | The server could enforce uniqueness, but changes go into the Raft log, old hashes included. |
| **A hash per epoch, and a lookup before the change** | Chosen. |

## The rule

An entry keeps the hash of the epoch in which it was added. Lookups are never logged, so they may offer the name's hash under
every epoch that the directory has. A change carries the current hash, and a retired one only if a lookup found an entry under it.
The revoked member could list that name anyway.

The lookup and the change are not atomic, and need not be. Once the shard has fenced an epoch, entries under it can only
disappear, so "absent under every retired hash" stays true, and the client caches it. Two checks make that hold:

- `ListNameEpochs` answers only when the shard's fence has reached the client's epoch. Otherwise a client of the previous epoch could
  add the same name after the lookup.
- A lookup that misses under a retired epoch fails with `StaleKeyEpoch`. Lookups never needed new keys before.

The hash starts with its epoch, so a directory's epochs come from one seek each, and no counter has to be maintained or restored.

## Costs

A volume that has never had a revocation sends the same requests as before. Afterwards a client pays one round trip per
directory, and one before a change to a name that it has not looked up, if the directory has older entries. A hash takes 3.8 to 4.3 µs
(three runs on a busy AMD EPYC), so a directory with entries from 1,000 epochs would cost 4 ms and 32 KB per uncached lookup.
The round trips are counted from the code, not measured.

`volume rekey` does not move entries to the new hash. A move changes an entry's position in a listing, which would then return it
twice. So the epochs of a directory go away only with their entries, and the member can still tell which of the old names remain.

After 1,000 rotations, in a simulated cluster of one metadata server (CPU time only, three runs of 200 missing names, on an AMD EPYC
with a load average of 80):

| Directory has entries of | First lookup of a name | Repeated |
| --- | --- | --- |
| 1 epoch | 64 to 74 µs | 27 to 33 µs |
| 1,000 epochs | 6.3 to 8.3 ms | 39 to 55 µs |

Opening the volume took 5 to 9 ms. So the cost follows the epochs of the directory, and not those of the volume.

## A name listed twice

At first the hashes sorted by ascending epoch. A name that was removed and added again then moved ahead of a running listing, which
returned it twice. A backup of a changing tree kept both entries, and after a restore the older one hid the newer. A review
reproduced both. Only the last option was built.

| Option | Why not |
| --- | --- |
| The backup drops duplicates | It has no keys, so it cannot tell that two hashes are of one name. |
| The backup lists a directory again until it is unchanged | A busy directory never is. |
| The server visits the epochs in descending order | Scans only go forward, so each page needs a seek per epoch. |
| **The prefix is the inverted epoch** | Chosen. A name only ever gets a later epoch, so it only moves behind the cursor. |

Such a name can now be missing from the listing, which is a state that it really had meanwhile.

## Tests

One test scans all disks for the retired hashes of later names, and one compares three clients with a map across 12 revocations.
Two bugs were planted. A change that carries its candidate hashes failed the scan. Removing the check of a stale miss **passed** the
600 random steps, so that case has a test of its own now, which fails without the check. No test reaches the second chunk of
`findRetiredHash`, which takes 4,097 epochs in one directory.

`TestNamesAreLinearizableDuringRevocations` checks six concurrent clients with Porcupine, and has found no fault in the rule. Its first
version was too weak. Without the check of a stale miss it passed 4 of 4 runs, because every client soon made a change and so reloaded
its keys. Without the check that the fence has been reached it passed 3 of 4, with clients that reopened the volume before each call and
so kept no cache. With clients that only look up, and others that reopen only for a new epoch, each bug fails 6 of 6 runs.
