# smb2: a laptop renamed a directory in which another had a file open

**Found by** a model comparing the SMB server with Samba.

**Cause.** The rename looked only at its own laptop's handles.

**Fix.** A laptop holds a shared cluster lock for each directory above its handles, and a directory's rename needs the exclusive one (`client/winfs/ancestor.go`).
After a new lock, the open resolves its path again. The locks are reacquirable after a session's expiry: with the usual recovery, any other laptop's open
in the same directory would cost a suspended laptop its lock.

**Rejected.** Testing every file below the directory costs a round trip per file, and is not atomic with the rename. One table per volume makes every open
contend for it. Releasing late would save commits, but refuse a rename after the last close.

**Cost.** The first handle below a directory takes its lock, concurrently for all ancestors, and one more lookup. The last close releases it. A file in the root, a failed
lookup, reads and writes cost nothing more.

**Tests.** `directory_rename_test.go`. All four failed before.
