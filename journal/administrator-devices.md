# The role of an administrator's device

**Problem.** A certificate that administers the cluster does not identify a device, so servers applied no role to its requests. Its mount kept reading after a
removal or a wall (acl2), and it wrote where it was a reader (acl10). The same certificate must go on reading all ciphertext for backups and the mirror, with the same methods.

| Option | Why not, or result |
| --- | --- |
| The client polls its role | Reads go on for a polling interval after the command returns, and each idle volume costs a round trip. |
| The cluster binds each certificate to one device | `recover` uses one certificate with two identities, and a backup's reads could not be told from a mount's. |
| A second, member's certificate and session for files | It doubles the connections and sessions, and a suspended volume admits no member, although its administrator must work in it. |
| A device proof in each request message | About 20 messages change, and each request costs a signature check that proves nothing: a modified client can omit it. |
| **The device's key in front of the request** | Chosen. It is a prefix like the mutation ID, so it passes a forwarding server unchanged. |

`GetVolume` tells such a client, from feature level 4 on, to send the key. The client does so for each volume that it has opened with keys, so work without keys has no prefix. The
gate takes the role from the cache that members use, and so with the same bound on staleness. While a volume's members are suspended, the role is not cached, and each
request costs a read of the cluster group.

Storage servers get no prefix. A get needs a block map and a put needs a commit, which both pass a metadata server. Requests that release locks, pins and holds need no role.
A removal ends only the sessions that have [recorded the device](bugs/chk4-walled-administrator-keeps-locks.md).
