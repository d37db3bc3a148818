# peer4: a suspended node refuses every replaced metadata server (open)

**Found by** a model testing the replacement of servers.

**Symptom.** A mount and a storage server were suspended while each metadata server was replaced at its old address. Both then logged `server "meta-7" answers at X, expected "meta-1"` until they were restarted.

**Cause.** A client expects the names of its cached map (`metaclient.expectMetaNames`), and only a server with one of those names can give it a newer map. It also forgets the addresses of its configuration.

**Not fixed, and no code was tried.** [peer2](peer2-reused-address-hides-member.md)'s fix uses a name that the peers have confirmed, and a client has none. Accepting any name after a timeout would let a retired server whose certificate
is not revoked answer at a member's address, which `docs/security.md` rules out for a client that has the map.

**Test.** `TestIsolatedClientFindsServersAtReusedAddresses` is expected to fail.
