# win9: a save by renames over SMB changed a name with `:` for every other interface

**Found by** a model testing SMB.

**Cause and fix.** New names were stored with their escapes. See [win3](win3-trailing-dot-name-cannot-be-opened.md).

**Test.** `TestSaveByRenamesKeepsStoredName`.
