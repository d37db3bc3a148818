# WebDAV, first on a library and then directly on the SDK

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
| Properties in extended attributes | Rejected at first, because a listing needs a request per entry and each `PUT` must carry them over. Built later; see below. |

## Dropping the library

With the adapter, litmus gave 74 passed, 7 failed and 23 skipped. Properties could have been added through the library's interface,
but its lock handling could not be repaired from outside. From its source:

- It refuses shared locks while it parses the request, and has no `lockdiscovery`.
- It checks locks with depth 0, so deleting a directory ignores a locked file in it, and a lock outlives its deleted file.
- A tagged `If` list replaces the path whose lock is checked, so the token of any other file passes.
- A `MOVE` with an `If` header needs a lock on both paths, which breaks an editor that saves by renaming its locked file.

Replacing `LOCK`, `UNLOCK` and `If` would have left only XML parsing and thin method bodies, behind an adapter that existed to undo
their error mapping. So the methods now call the SDK, and `http.ServeContent` and `encoding/xml` remain. litmus passed 104 of 104 on
the first run. `TestLocksFollowTheNamespace` has the last three cases.

All properties of a resource are one extended attribute, because `PROPPATCH` must be atomic. A listing reads it only if the request
names a stored property or asks for all.

## An atomic `If-Match`

`PUT` checked the ETag, and then linked a new file. A write by another blindfs client between the two was lost. Only the last option
was built.

| Option | Decision |
| --- | --- |
| A link that is conditional on the replaced file's ID | No: it misses a write in place, as from a mount. |
| A link that is also conditional on the generation | No: the generation is on another shard, so this is a two-phase commit, with a frozen file to recover after a crash. |
| A commit in place, with the existing checks | No: they cover the edge and the boundary blocks, and miss a write in between. |
| **A commit in place with `expected_generation`** | Chosen: one comparison in the commit check. |

The name is checked before the commit and not with it. That loses nothing: a client that replaces the name meanwhile overwrites the file
unconditionally, so the `PUT` counts as just before it. Conditional writers all commit in place, and so meet on one shard.

The price is that the body is one atomic write, so it is held in memory and must be below 2 GiB. A larger one is refused, and not
written without the guarantee.

`TestConditionalPutLosesNoUpdateOfAnotherClient` puts another client's write, or replacement, between each two requests of a `PUT`.
Without the shard's comparison it fails, and so it does with the old link.

The ETag and the condition use the last generation that changed the plaintext, so a rekey or a defragmentation fails no `If-Match`.

## Locks across servers

Each laptop runs its own server, and each server kept its locks in memory. A document that was locked through one was overwritten through
another with 204. litmus uses one server, so it could not notice. Only the last option was built.

| Where a lock lives | Decision |
| --- | --- |
| An advisory lock on the file | No: it ends 15 s after the laptop is suspended, has no owner to show, and stays with the old inode after a `PUT`. |
| An extended attribute of the file | No: deleting a directory would have to read every file below it. |
| A hidden file | No: mounts and `get -r` would show it, and a full quota could prevent a `LOCK`. |
| **One extended attribute of the root per lock** | Chosen. One read returns all locks, and one compare-and-swap changes them. They share 256 KiB. |

A shared table alone leaves a race: a `PUT` passes its check, a `LOCK` is granted, and the `PUT` lands. So each mutation holds byte-range
locks on the root, at the hashes of its paths and of their ancestors. They end with the session, and so do the mutation's requests. They are
taken in one request, because two `MOVE`s would otherwise deadlock. Nested intervals, one range per path, were rejected: 63 bits leave
about 7 per level, so one sibling in 128 would wait for an unrelated upload.

That has a price. Small `PUT`s per second through one server, in the simulator with a round trip of 100 ms:

| Concurrent uploads | 1 | 4 | 16 |
| --- | --- | --- | --- |
| Locks in memory | 2.5 | 10 | 40 |
| Locks in the cluster | 1.25 | 4.3 | 5.0 |
| The same, with queued lock calls sent together (`lock_batch.go`) | 1.25 | 4.4 | 18 |

Eight round trips in place of four were expected. The ceiling of 5 came from a client's updates of one lock table running one at a time.
Not tried: opening the root without a request, returning the root's attributes with the grant, and releasing after the response.

Expiry uses the servers' clocks, which differ. A server deletes an expired lock before it ignores it, so a wrong clock can end a lock
early, and its holder then gets 412.

## Atomic conditions on `DELETE` and `MOVE`

| Option | Decision |
| --- | --- |
| The byte-range locks alone | No: they order only WebDAV servers. |
| A condition on the entry's file ID | Not enough: it misses a write in place. |
| Rename to a temporary name, compare, and rename back | No: others see the name missing, and a crash leaves the temporary one. |
| **Freeze the file, compare, and change under a condition on the ID** | Chosen. |

The two-phase commit had been rejected above for the frozen file that a crash leaves. But lock records have the needed lifetime already: a
release waits for abandoned operations, and a dead session's record stays until every shard refuses the session. So a freeze is one flag of
a lock record, and needs no recovery of its own. The first version returned 503 for a failed `MOVE` condition: `Rename` took the
conflict for a stale lookup, and retried until its timeout.

## Locks and links

Locks were compared by request path. After `ln -s dir alias` and a `LOCK` of `dir/f`, a `PUT` of `alias/f` overwrote the file.

| Option | Decision |
| --- | --- |
| Store the file's ID in the lock (reasoned) | No: the holder's own `PUT` replaces the file, and a file has no pointer to the directories of its other links. |
| Refuse every mutation through a link (reasoned) | No: it breaks volumes that have no lock. |
| **Resolve symbolic links, and search the locked trees for a file that has several hard links** | Chosen. |

A `MOVE` can move a link, so a path is resolved while its byte-range locks are held, and they are taken again if it resolves to another.
Mutations through different hard links share one more range, derived from the file's ID. The added lookups, one to three per mutation, were not timed.

## rclone

Without a vendor, rclone compares only sizes. `X-OC-Mtime` and the vendor `owncloud` were expected to fix that wholly. They copy a
same-size edit that is 2 s newer, or much older, but not one that is 0.8 s newer. `--checksum` is worse, and misses all three.
