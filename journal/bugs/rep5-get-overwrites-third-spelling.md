# rep5: `get -r` overwrote a file with a third spelling of its name

**Found by** a model testing the released programs. "Strasse", "Straße" and "straße" went to a directory that ignores case. The last replaced the second, with exit code 0.

**Cause.** A name was probed only against the first name of its folded form.

**Fix.** It is probed against every accepted name of that form.

**Cost.** One `lstat` for each pair of such names.

**Test.** `TestAliasOfAnyEarlierNameIsRefused`.
