# wb1: `syncfs` commits nothing

**Found by** a model that read the mount's code. Still open.

**Symptom.** With `--write-back`, a write, a `syncfs` that returned 0 and a kill of the mount left an empty file. `sync -f` makes that call.

**Cause.** The kernel does not tell the mount. On Linux 7.3, with FUSE protocol 7.46, the log of `--debug` showed no request during the call.
Linux sends `FUSE_SYNCFS` only to virtiofs and `fuseblk`, because any other server could block the machine's `sync`.

| Option | Result |
| --- | --- |
| Keep a dirty page, and commit before the reply to its writeback | `syncfs` does not wait for that reply. With a dirty mapping and a stopped mount, it returned 0 after 0.7 ms, and a kill lost the store. |
| Make that wait happen in another way (read in the kernel's patches) | FUSE sets `SB_I_NO_DATA_INTEGRITY`, for which `sync_inodes_sb` only wakes the flusher. The flag exists so that no server can delay `sync`. |
| Keep an inode dirty, for a `SETATTR` from `write_inode` (reasoned) | It needs the writeback cache, with which the kernel ignores the sizes that the mount reports. `sync` would not wait for it either. |
| Mount as `fuseblk` | On Linux 7.3, a minimal server of root on a loop device got `FUSE_SYNCFS`, and `sync -f` waited 0.5 s for its reply. As `fuse` it got none. It was not built into the mount: it needs `CAP_SYS_ADMIN` and a block device, which the unit lacks, and the machine's `sync` would wait for an unreachable cluster. |
| `FUSE_HAS_SYNCFS` of protocol 7.47 (read in its patch) | It is the fix for root's mounts on later kernels, but needs `CAP_SYS_ADMIN` too. The kernel above does not offer it, and sent no `FUSE_SYNCFS` to a minimal server of root that set the flag anyway. |

**Test.** `TestEndOfMount/Syncfs` is expected to fail.

The report fs7 is this bug. It is still open: a later build of Linux 7.3 still offered protocol 7.46 in its `INIT`. For a mount without `CAP_SYS_ADMIN`, as the unit's, no row above can work, because the call returns while the mount is stopped.

## In the source of Linux 6.12.124

`sync_filesystem` (`fs/sync.c:54-70`) reaches a file system only through writeback and `sync_fs`. Buffered writes are in no page of the kernel. `fuse_sync_fs` returns 0 unless `fc->sync_fs` is set
(`fs/fuse/inode.c:730`), and only virtiofs sets it (`fs/fuse/virtio_fs.c:1789`). So on that kernel no daemon on `/dev/fuse` learns of the call, with any privilege. The only fix would be to buffer nothing, which is the default mount.
