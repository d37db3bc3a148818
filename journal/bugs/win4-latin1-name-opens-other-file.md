# win4: a listed name that was not UTF-8 opened another file

**Found by** a model testing SMB.

**Cause and fix.** Each invalid byte became U+FFFD. See [win3](win3-trailing-dot-name-cannot-be-opened.md).

**Test.** `TestEachListedNameOpensItsOwnFile`.
