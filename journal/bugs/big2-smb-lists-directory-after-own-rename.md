# big2: each of a laptop's own SMB renames listed the directory again

**Found by** a model testing large directories.

**Cause.** A rename did not advance the index of folded names.

**Fix.** One function records creations, removals, links and renames in the indexes of both directories. My first version counted a rename within a directory once; the server counts each entry.

**Test.** `TestOwnRenamesCauseNoListing`.
