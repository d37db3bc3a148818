# WebDAV on a library that assumes a local disk

## Problem

`golang.org/x/net/webdav` implements the protocol over a file system interface. Its source shows that a plain adapter to the SDK
would lose data or give wrong answers:

| The library | Consequence | Fix |
| --- | --- | --- |
| Opens with `O_TRUNC`, and closes alike after a complete and a failed `PUT` | A partial file replaces the old one | The upload happens in `ReadFrom`, which sees the body's error |
| Answers 404 to any error of a `GET`, and skips entries on a `PathError` in a listing | An outage looks like deleted files to a sync tool | The adapter records the failure. The response becomes 5xx, or the connection closes. |
| Deletes a `MOVE`'s destination before it looks at the source | A missing source, or one inside the destination, destroys data | A check by file ID first; no deletion when a file replaces a file |
| Truncates on `LOCK` after any failed `Stat` | A timeout empties the file | `O_TRUNC` is dropped |
| Ignores `If-Match`, and `Content-Range` on `PUT` | Lost updates; a fragment replaces the file | Checked, and refused |
| Asks for each listed entry's attributes up to three times | Round trips per entry | They come from the listing |

These came from reading, and no plain adapter was built. litmus found one that I had missed: ETags in an `If` header were
ignored (`fail_complex_cond_put`). A wrapper of the lock system now evaluates them.

## Options, by reasoning only

| Option | Decision |
| --- | --- |
| Spool a `PUT` to a temporary file | No: plaintext on the local disk |
| Upload to a temporary name and rename | No: other clients see the name, and a crash leaves it. `Put` links an unnamed file. |
| A secret in the URL | No: mount tables and process lists show it |
| Digest authentication | Not built. It would spare Windows a registry setting, but there was no Windows to test it on. |
| A stored password | No: another local user who takes the port while the server is down would learn a password that stays valid |
| Properties in extended attributes | Not built. A listing would need a request per entry, and each `PUT` would have to carry them over. It costs 5 failed and 16 skipped litmus tests. |
