# site38: a failback renamed a snapshot beyond the limit of names

Found by a model testing the failback.

- **Symptom:** an unmirrored held snapshot with a name of 243 bytes or more could not be read or released afterwards.
- **Cause:** two functions added `unmirrored-N-` without a bound, and one of them without a check that the name was unused.
- **Fix:** one function shortens and numbers a name that is too long or in use, from feature level 4 on. A name that the fourth release has made too long stays.
- **Test:** `TestFailbackKeepsHeldSnapshotsWithLongestNames`.
