# cli12 = ops7: uploads that fit a quota fail

**Found by** models testing the commands and operations.

**Symptom and cause.** Each upload extended its file 32 MiB past its data, so that chunks commute. Parallel uploads took the space that the next one needed.

**Fix.** An upload of more than one chunk asks whether the volume has a quota. Unless the cluster says no, it extends the file only to the end of each chunk.
Extending to a known size would not cover pipes or WebDAV bodies, and never extending ahead would slow every upload.

**Cost.** One request per upload above 4 MiB. Under a quota, one more commit per 4 MiB, which the next chunk waits for.

**Test.** `TestPutLeavesTheRestOfAQuotaToOthers`.
