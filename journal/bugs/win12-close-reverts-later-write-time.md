# win12: the close of one SMB handle reverted a write time that was set later

**Found by** a model testing SMB.

**Cause.** A close set its handle's fixed time again unconditionally.

**Fix.** It does so only while that is still the last time that anyone has set. Until that close, other handles see the time of the write.

**Test.** `TestCloseKeepsLaterWriteTime`.
