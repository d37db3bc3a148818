# chk1: after a restart of the SMB server, one reconnecting client ended another's new session

**Found by** a model testing the fix of win5, which caused it.

**Cause.** Session IDs started at 1 in each process, so a `PreviousSessionId` from the earlier process named a live session.

**Fix.** IDs start at a random number.

**Test.** `TestSessionOfEarlierServerNamesNoOther`.
