# No false answers for rclone

## Problem

rclone sends no conditions, and cleans up with `DELETE`. The WebDAV server had collected guards against that, and three of them answered falsely: a verification got the
uploaded size and checksum after another client's write (dav2), a busy file's time was reported up to 3 s early (dav3), and a `MOVE` answered `X-OC-Mtime: accepted` without applying the time.
The guards could not be complete either, so 19 known issues remained.

## Options

| Option | Result |
| --- | --- |
| More guards | Five earlier ones had to be undone, because they lost data or broke ordinary use. |
| Delete every guard | Each failed overwrite would delete the old file, because rclone follows a refused `PUT` with a `DELETE`. It would be in the trash, but nobody would know. |
| Delete the false answers, keep the refusals, and rely on the trash | Chosen. |

The wait for a time to become 3 s old stays, although it was part of dav3's mechanism: it is truthful, and still separates the versions of a file that is not busy.
rclone's `MOVE` of a link copied the target's contents, which the request does not ask for. It now moves the link.

## Costs

- After another client's write between an upload and its verification, the `DELETE` is refused, but rclone's retry replaces the file. The write is in the trash.
- Without `--checksum`, a download of a file that keeps changing can again miss a version of equal size and second.
- The server no longer tracks rclone's connections. So after any lookup of an upload, the refusal of a `DELETE` lasts 10 s instead of 10 minutes. That also ends the false refusal round5.

## Verdicts

| Rows | Verdict | Test |
| --- | --- | --- |
| dav2 | Fixed | `TestRcloneVerificationSeesAndKeepsALaterWrite` |
| dav3 | Fixed | `TestRcloneGetsTrueTimeOfABusyFile` |
| remote9, dav8, share5, dav6, remote8's erased append | Not fixed: the same with Apache. The bytes are in the trash. | The tests that call `requireRestorable` |
| remote3, dav1, dav7 | Not fixed: partly the same with Apache, and otherwise beyond a fix (below) | The same |
| known10, remote6 | Not fixed: the same elsewhere. The edit never reaches the volume. | `TestChecksumSeparatesVersionsOfEqualSizeAndTime` |
| remote5 | Not fixed: the same elsewhere. It deletes a local copy. | `TestListingHasExactNameWithControlCharacter` |
| remote11, remote8's stale read | Not fixed: the same elsewhere | `TestRangesOfReplacedFile` |
| final1 | Not fixed: the same on ext4 | `TestListingBesideRenamesHasEveryOtherFileOnce` |
| dav4 | Two size limits, which refuse without effect | `TestLargeUploadOfLockedFileWithHardLinksIsRefused` |

## Where Apache differs

The first version of this entry said that rclone does all of this with other servers too. A second reader ran rclone 1.60.1 and 1.73.3 against Apache 2.4, one run per case, and found three exceptions:

| Row | With blindfs | With Apache | Why no server can prevent it |
| --- | --- | --- | --- |
| dav1 | An edit of equal size between the upload and its verification is overwritten by the retry. | Kept: Apache has no checksum, so rclone does not notice the edit. | The retry is an unconditional `PUT` with a correct checksum, like any intended overwrite. Only a false checksum, which was dav2, kept rclone from sending it. |
| remote3 | An upload of a changing source ends without the file. With 1.60, a download whose source is replaced at equal size deletes the local file. | A file stays, of an unverified version. | rclone acts on a true checksum. The local deletion sends no request. |
| dav7 | A listing that is refused because of a sparse file of 2 GiB makes 1.73 overwrite despite `--ignore-existing`. | Kept: the listing succeeds. After a 503, it is overwritten too. | rclone takes any failed listing for an empty one, and then sends an ordinary `PUT`. The refusal itself is a choice: without that checksum rclone compares only sizes and silently skips edits, and hashing holes takes unbounded time. |

Whatever rclone removes or replaces on the volume in these cases is in the trash.
