# One drive, and daily care

A person with 30 volumes needed 30 mounts, each with a session and connections to every server. All figures are from `dev up` with 3 storage servers, on a 32-core machine with a load of 18 to 35, one run unless stated.

## The set of volumes

`vfs.VolumeSet` lists the volumes on request, opens one on first use, and keeps 32 unreferenced ones. Nothing polls. A lookup of an open volume is a `Stat` of its root, so the servers' refusal reveals a loss of access.
A refusal becomes "not found" only if a listing lacks the name, because an expired certificate is refused too, and a sync tool would then delete its copy.

## The mount

| Option | Verdict |
| --- | --- |
| A kernel mount per volume, in one process | Not built: each needs `fusermount3`, reader threads and a watchdog. |
| One `fileSystem` keyed by volume and file ID | Not built: it touches every table of the coherence code. |
| One `fileSystem` per volume on a shared `connection`, with the volume's slot in each node ID | Built. Two volumes behave as two mounts did. |

Four things could not stay per volume. Every root has the same file ID, so its inode number comes from the volume ID. A read into a mapping of another volume cannot use the lock that tells other mounts of it.
`copy_file_range` must not fail with `EXDEV`, on which the kernel splices. And `ENOSYS` from the root would disable an opcode for all volumes.
`go test ./internal/frontend/mount -all-volumes` runs the fixtures through a drive.

`stat` opens a volume. Invented attributes would make `ls -l` free, but the kernel checks permissions against them, and `cp -a` would copy them.

| 1,000 volumes through one group, leases on | Time | RSS when idle |
| --- | --- | --- |
| A mount of one volume | | 55 MiB, of which 48 are the binary's pages |
| `ls -f` | 14 ms | 54 MiB |
| `ls -l`, which opens all | 7.1 s, then 0.66 s | 75 MiB |
| Then a write and a read in each | 13 s and 7.9 s | 126 and 140 MiB in two runs, with a peak of 307 |
| The same with `GOGC=100` | | 102 MiB |

Idle, both mounts had one session and sent 10 `RenewSession` in 30 s, and nothing else that the servers' counters could attribute to them but 3 `GetCluster`.
I guessed that the last rows were caches. The live heap is 13 MiB, and the rest is spans that the peak has left partly used. The peak is 1,000 lease holders that renew for 5 s. One holder per session would remove it, and is not built.
Before FUSE 7.45 the mount cannot prune inodes, so volumes stay open until the kernel needs the memory.

### Idle memory, second attempt

The target is 100 MiB. A heap profile at 40 s of idle time showed all 1,000 volumes, although the set had closed all but 32. The first creation in a volume committed four spare files, and the timer of each
refers to its volume for 90 s. The lease holders were thus not the main cause. Each run is `ls -l`, a new file and a read in each volume, and then 40 s without a call, with 6 storage servers and a load of 45 to 195.
The binary's pages are 52 to 56 MiB of each figure.

| Option | RSS when idle, MiB | Verdict |
| --- | --- | --- |
| Before | 115, 136, 114, 113 | |
| Before, at 140 s, when the spare files have expired | 124, in the run with 136 | Deleting them when the volume closes would gain little, so that was not built. |
| No spare files | 94, with a profiler | Rejected: they [speed up](mount-speed.md) a sequence of creations. |
| No spare files for a volume's first four creations | 89, 88, 87 | Built. Those four cost as many round trips as the unused spare files cost commits. |
| The same, with five new files in each volume | 150 | The target is missed. |

The limiting resource is partly used heap spans, because Go's collector moves no object. At 140 s, 20 MiB of live objects occupied 57 MiB of spans; without spare files, 13 occupied 30.
The survivors include 1,024 cached blocks and the record of each file's own commits, which detects lost writes and so cannot be dropped. The speed of creations in a drive was not measured again.

## Deletion and moves

`--delete` runs after the whole copy, and not after any failure. Each directory of the source is compared with its state before the listing. Each removal in a volume freezes the file, so it cannot take a write with it.

| 2,000-byte files | 100 | 10,000 |
| --- | --- | --- |
| `put -r` | 0.14 s | 4.4 s |
| `put -r --delete`, unchanged, also with `--dry-run` | 0.05 s | 0.2 s |
| `cp -r`, and its rerun | 0.18 s, 0.05 s | 6.5 s, 0.28 s |
| `rm -r` | 0.05 s | 0.4 s |
| `--delete` of all, 32 at a time (3 alternating runs) | 0.13 s | 3.1 to 3.2 s |
| The same, 256 at a time | | 1.3 to 1.6 s |
| `mv`, 32 and 256 removals at a time | 0.27 s | 8.7 s, 5.7 s |
| `versions`, with that many entries in the trash twice | 0.04 s | 0.33 s |

`cp` of 256 MiB took 1.0 s, as did `put`.

## People in backups

Enrolments in each volume's backup would miss whoever has no access, and store each person thousands of times. So `backup create --people` is a file of its own. Its restore only enrols unused names and disables
devices, so no order or repetition can enable a device that the cluster has disabled. A group's backup always had `allow-create`, but the restore dropped it.

## Metrics

`/metrics` has no authentication, and a cluster can have 100,000 volumes. So it shows the 20 worst, by ID. Servers cannot see that a backup became durable, so the command reports it.
