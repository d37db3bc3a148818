# alloc1: SMB's allocation size and attributes undid another client's change

**Found by** a model testing SMB on real processes. The last release has it too.

**Symptom.** Beside a mount's truncate to 0, an allocation size of 50 extended the file with zeros, in 108 of 200 races. Setting Read-only beside `chmod 600` gave the mode 444. A write that set Archive cleared another laptop's Hidden.

**Cause.** Each computed an absolute value from an earlier lookup.

**Fix.** The truncate requires the generation whose length was read. Read-only and Archive change their bits inside the compare-and-swap of the attributes, as the clearing of set-ID bits does.

**Cost.** Beside a continuous writer, an allocation size below the length fails after 16 attempts. A truncate that only shrinks would avoid that, but is a new mutation in the core's write path.
Concurrent changes of these bits take one round each.

**Tests.** The three in `frontend/smb/set_info_race_test.go` failed before.
