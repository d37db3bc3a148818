# conn5: `Put` used the directory and the mode that it saw before the upload

**Found by** a model testing the clients. After `mv current archive; mkdir current` during an upload, `put` replaced the archived file. A `chmod 600` during the upload was undone.

**Cause.** The final link had no condition.

**Fix.** The link is conditional on the entries of the path, and from feature level 2 on the change index of the replaced inode. After a conflict, `Put` resolves the path again, and
takes the mode and owner again. A second lookup alone would have cost every `Put` a round trip and left a window.

**Cost.** None without a race. If the directory is gone from the path, `Put` now fails. After three conflicts in a row that leave the mode and owner alone, the link is conditional only on the
directories, because a distant client would otherwise starve beside one that keeps replacing the file.

**Test.** `TestPutUsesPathAndModeAtTheEndOfTheUpload`.
