# big4: `ls` made one lookup for each symbolic link

**Found by** a model testing the released programs. 3,000 links took 17 s, and 3,000 files 1.8 s.

**Cause.** `describeFile` called `Readlink`, although the listing has the target.

**Fix.** It takes the target from the listing, and no longer has a volume to call.

**Cost.** None.

**Test.** `TestListingHasLinkTargets`.
