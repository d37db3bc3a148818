# con4: a lock holder got 412 for its own write after a lost connection

**Found by** a model testing the released programs. Every later save failed until `UNLOCK`.

**Cause.** The record of the new ETag follows the commit, and ended with the context of the request.

**Fix.** A `PUT`, `COPY` or `MOVE` onto a locked file ignores the end of its connection. It holds its path, so a repeated request waits for it. A kill of the server between the two steps still gives 412, which loses nothing.

**Cost.** None.

**Test.** `TestLockHolderSavesAgainAfterLostConnection`. The script failed before the fix; this test was not run without it.
