# win7 (open): delete-on-close does nothing after another client's rename

**Found by** a model testing SMB. It is the known issue smb1.

**Cause.** A handle removes its file by name, and a file's inode does not record its entries, so the new name cannot be found. No fix was tried.

**Test.** The one in `internal/frontend/smb/name_change_test.go` that is marked `smb1`, expected to fail.
