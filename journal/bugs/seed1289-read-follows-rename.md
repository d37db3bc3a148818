# seed1289: a read by path returned a later state of a renamed file

**Found by** seed 1289 of `TestSeedsWithLastingFaults`. A slow client's read of one path returned contents that were written only after the file had moved to the other path.

**Cause.** A call resolves its path and then reads the file, like `os.ReadFile` and `stat` on Linux. The promises are about each file's sequence, which the result followed. The test's model took a read by path for one step.

**Change.** The model lets a read return the other path's value only if the read overlaps both a successful rename of its own path and a later write of that value into the file at the other path. A second reader had `Put`, which makes a new file, and earlier writes excluded. The package comment states the rule.
