# fs9: `--delete` removed a file that was saved during the copy

**Found by** a model testing the released programs. `get -r --delete` deleted a file in an extra directory that a program had rewritten meanwhile, and exited with 0.

**Cause.** An extra directory was listed only after the whole copy, so its files were compared with their new state.

**Fix.** It is listed together with its parent. Every deletion is conditional on that listing.

**Cost.** The extra trees are listed one after another within a directory, also if a failure later cancels the deletion.

**Test.** `TestDeleteKeepsChangedFileInExtraDirectory`, which failed before.
