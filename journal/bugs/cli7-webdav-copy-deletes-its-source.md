# cli7: a WebDAV `COPY` through a symbolic link deleted its source

**Found by** a model testing WebDAV. With `/latest -> reports/2026.pdf`, `COPY /latest` to `/reports` removed the directory and answered 404.

**Cause.** The overlap check found ancestors by appending `/..`, which fails for a regular file. The directories above a link's target were never compared.

**Fix.** The check also starts at the directory of the resolved path. It costs two more lookups.

**Also.** `COPY` filled the holes of its source, because `Put` got a plain reader. Its reader now reports the stored runs of the pinned generation (`dav/copy_source.go`).

**Tests.** `TestCopyThroughLinkSparesItsSource`, `TestCopyKeepsHoles`.
