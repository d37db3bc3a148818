# con5: `mv` between volumes lost an acknowledged SMB save

**Found by** a model testing the front ends.

**Cause and fix.** As in [con1](con1-smb-overwrite-empties-moved-file.md), with a conditional removal.

**Test.** That of con1.
