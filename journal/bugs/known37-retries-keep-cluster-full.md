# known37 (narrowed): retrying writers keep a full cluster full

**Found by** [reasoning](../full-disk-retries.md), and reproduced by a model that swept the number of writers and the size of their appends in simulation.

**Symptom.** A deletion frees space in a full cluster, and two storage servers restart before they apply it. Four writers that retry appends of several fragments then get `ENOSPC` for minutes.
Appends of one fragment did not show it, even with 20 writers.

**Cause.** The first server to free its space accepts its copy of each refused append, and is full again before the second has room. It kept those copies for `OrphanAge`, 10 s.
Each server thus had room for a moment in a cycle of the same length, and the cycles stayed out of phase.

**Fix.** After it has refused a put, a server's next pass asks about every unconfirmed fragment, whatever its age. Only the shard's answer deletes a block, as before.

**Measured** on real processes, with three servers of 32 MiB on an overloaded machine. The time is from the deletion of 8 MiB to the first successful `append`, in one run each. The restarts end after 18 s.

| Writers | Append | Restarts | Before | After |
| --- | --- | --- | --- | --- |
| 4 | 3 MB | yes | 24 s | 24 s |
| 4 | 6 MB | no | 77 s | 31 s |
| 4 | 6 MB | yes | none in 118 s | 37 s |
| 8 | 6 MB | yes | none in 118 s | 33 s |
| 20 | 6 MB | yes | not run | 25 s, and 39 s in a second run |

**Cost.** While it refuses puts, a server can write one more index batch and query each shard every 2 s.

**Left.** Concurrent uploads can still divide the free space so that none fits, and then succeed only by chance. A full fix needs a reservation of a whole mutation's space on its servers.

**Tests.** In `TestRetryingWritersResumeAfterDeletion`, an append took 189 s or more in 4 runs before, and under 27 s in 32 runs after.
`TestManyRetryingWritersResumeAfterDeletion` is marked as a known bug, and showed the remainder in 3 of 6 runs.
