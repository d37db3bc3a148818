# copy1: a WebDAV `COPY` of a busy directory got 404, and left no destination

**Found by** a model testing the connectors on real processes. A mount saved a file in the source through a temporary name, and 2 of 30 requests failed.

**Cause.** The request listed the tree and then opened each entry by its path. The error of an entry that had gone counted as that of the source.

**Fix.** A missing entry is left out, and its directory is listed again for the names that are new. After 8 such rounds the request gets 503.
Leaving it out alone would drop a file that was renamed within its directory, and report success.

**Regression, copy2.** A model testing that fix found that the rename of a directory then gave 201 without any of its files. The new listing found the directory missing too, and nothing looked for its new name.
Now every ancestor of a missing entry is listed again, and the whole source once a directory is missing. If the source itself is, the request gets 404.

**Superseded.** The copy could still miss a file that another client moved within the source. [copy6](copy6-webdav-copy-omits-moved-file.md) replaces both fixes.

**Tests.** `TestCopyOfDirectoryOutlastsRenamesInItsSource`, `TestCopyOmitsNoFileOfRenamedDirectory`.
