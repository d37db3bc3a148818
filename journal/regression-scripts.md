# The scripts that showed the second release's bugs

## Problem

156 scripts outside the project each showed one bug of `3236469` on real processes. Thirteen do not pass on the fourth release. A script that stops at a new refusal, or whose
timing no longer fits, proves nothing, so each needs a test here that is as strict. A model that had not written the fixes found each script's test by its name and its bug's entry, and ran a changed copy where the trigger still exists.

## Result

| Script | Why it does not pass | Changed copy | Test |
| --- | --- | --- | --- |
| bak4 | A deleted volume keeps its name, and a restored one needs a new key. | Passes with `volume purge` and `rekey --rotate` | `TestRestoredCopySharesNoHistory` |
| ops8 | A deleted volume keeps its name. | Passes with `volume purge` | `TestFsckIgnoresVolumeThatIsDeletedMeanwhile` |
| raft8 | It expects erasure within 70 s of a deletion, which can now be undone for 7 days. | Passes with `volume purge` | `TestForceRejoin` |
| lead1 | The misconfigured server stops, so the script cannot kill it. | Passes without that signal | `TestNoSingleServerDamagesTheOthers` |
| rev1 | Its client uses an internal function that has a new parameter. | Passes with it | `TestSecondCommitOfWriteIDDeletesNothing` |
| cli3, cli15 | Copies no longer visit entries in the order that the scripts stop them in. | Twenty times the files did not help. | `TestGetLinksOnlyNamesOfTheCopiedFile`, `TestPutSeparatesFilesWithOneInodeNumber` |
| edge2, edge8 | `--write-back` buffers nothing with less than 1 GiB free, so the write itself fails. | None | `testRenameOfForgottenFile`, `TestReportedFailureBlocksNoCallByPath` |
| lead2 | A restored volume takes no write under the old key, in the revoked member's own cluster either. | None | `TestRestoredKeySealsNoNewData` |
| mnt12 | A mount that may not trace refuses to start. | None | `TestRefusedMountPrintsCommandThatMounts`, `TestAppendsAreExactAfterShortWrite` |
| known5, known39-offset | They still show their behaviour, which is [beyond a fix](mapping-rules.md) and a stated limit. | | `TestCallsThatSendNoRequest` |

## The other checks of the fourth release

| Check | Commit | Result |
| --- | --- | --- |
| The scripts | `c85ec992`, `70afceda` | 143 and 142 pass. The second run showed [bak10](bugs/bak10-du-of-deleted-snapshot.md) again, which is fixed. |
| 10,000 seeds of `TestSeeds` | `75c3eab3` | Seeds 197 and 5412 failed with [one error](bugs/seed197-forwarded-call-is-unsupported.md), which is fixed. None had a wrong answer. |
| pjdfstest, fsx and SQLite, with leases off, on, and on with `--write-back` | `75c3eab3` | Each mode passes 8,798 checks, 30,000 operations and 1,200 transactions. |
| A rolling upgrade from `2009b4a` under load | `8e110c16` | Passes |
| The README's commands in a fresh clone, on 2 cores of a busy 2.1 GHz machine, with an empty build cache | `a58bb59f` | Both pass. The demo took 322 s and the tests 871 s, which misses the 10 minutes. With a mostly warm cache, an earlier commit's tests took 4.5 minutes. |
