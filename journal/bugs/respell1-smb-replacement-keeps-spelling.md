# respell1: an SMB rename that replaced a file kept the old spelling

**Found by** a model testing SMB on real processes. The last release has it too.

**Symptom.** On a volume that ignores case, a rename of `save.tmp` to `Brief.docx` left `brief.docx`. A mount and `mv` change the spelling.

**Cause.** The rename always passed the stored name of the replaced file.

**Fix.** It passes the requested one if the volume takes both for one entry, and the index of folded names follows. On other volumes the two are different entries, so an atomic replacement keeps the stored name.

**Test.** `TestRenameThatReplacesFileChangesSpelling` failed before.
