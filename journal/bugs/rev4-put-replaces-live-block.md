# rev4: a put of an existing write ID replaced the stored bytes

**Found by** a model testing the second fix of [site7](site7-replayed-deletion-erases-repeated-write.md). No release has it.

**Symptom.** A modified writer put other bytes under the write ID of a held snapshot's block. All three copies were replaced, without a commit.

**Cause.** To make a change of operation durable, 7251798b wrote the request's bytes as a new record, which supersedes the old one.

**Fix.** It is reverted. A standby takes a checkpoint instead.

**Test.** `TestRepeatedPutKeepsBytesAndPersistsOperation`.
