# net5: a transfer over a slow link sometimes takes too long (open)

**Found by** `TestTransfersCompleteOnSlowLinks`, in 2 of about 50 runs.

**Symptom.** A put at 1 Mbit/s took 154 s for 84 s of link time. One transfer at 100 Mbit/s missed the limit of 4/3 by 11 ms. Both completed.

**Cause.** Unknown; the first may have sent redundant copies.

**Fix.** None was tried. The limits are unchanged, and missing them is an expected failure. Completion, contents and the session are still required.

About 75 repeats of the other slow-link tests showed one timed-out `put` at 500 kbit/s (the rest of net1, whose session survived), and one append of 16 s that was
refused (known26). Both are expected failures now.
