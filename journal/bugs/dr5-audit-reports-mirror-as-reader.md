# dr5: the audit reported the mirror's operator as a reader of every file

**Found by** a model testing the released programs. Each round added records, also in snapshots named `@deleted:ID`.

**Cause.** The recorder ignored `is_mirror`, which a get did not have.

**Fix.** Both requests have it, which needs an administrator of the cluster. They are recorded as `mirror`, without the hidden snapshot, so once an hour. Omitting them would let an administrator read without a trace.

**Cost.** Feature level 4.

**Test.** `TestMirrorIsNoReaderInFileAudit`.
