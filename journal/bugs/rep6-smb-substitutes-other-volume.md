# rep6: SMB sent the paths of a lost volume to another that differs only in case

**Found by** a model testing SMB.

**Cause.** A name without a volume fell back to any other spelling.

**Fix.** A name under which the device has ever opened a volume stands for no other. The stored name bindings tell, so it holds across restarts. Exact names alone would have broken programs that change a path's case.

**Test.** `TestNameOfLostVolumeOpensNoOther`.
