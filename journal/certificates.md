# Issuing, renewing and revoking certificates

## Problem

Each of 85 servers needs a certificate, and later a new one without a restart. `cluster init` wrote a directory per server to
be copied by hand, and a server read its certificate once.

## Options

| Option | Assessment |
| --- | --- |
| Join tokens, with the authority's key on the metadata servers | Reasoned only. It allows short lifetimes and automatic renewal. But any one metadata server could then issue every role, the cluster must run before its servers can join, and a server that is off past its expiry needs a second path. |
| A signing request from the server | Reasoned only. The private key would never travel, but it takes three steps, and whoever holds the authority's key can impersonate the server anyway. |
| `cluster issue` piped through SSH into `cluster join` | Built. One line, with no key in an argument, and the same line renews. It needs no running cluster. |

At first renewal was only that line, and nothing revoked a server's certificate.

`join` does not run `meta init`. Repeating a join is the natural response to a lost disk, and initializing there would make a
replica vote as if it had never stored anything.

## Reloading

A server reads its files every 5 s, and hands the newest valid pair to each new TLS handshake. I preferred that to SIGHUP
because it needs no second command and works in a container. The key and the certificate are two files; between their two
renames they do not match, and the server keeps the old pair. A crash at that point needs the join repeated.

## Renewal

Renewing took 85 SSH commands. Worse, a member's chain ends with the certificate of the metadata server that issued it, so
all 30,000 devices would have had to join again on one day.

| Option | Assessment |
| --- | --- |
| An intermediate authority on the metadata servers | Reasoned only. A stolen metadata server could then certify itself under any other name, which defeats its revocation. |
| The authority certifies each server's present key again, over RPC | Built, as `cluster renew` with a timer. No private key travels, and the server can verify the result whoever sends it. It does not rotate the key; a join does. |
| Members' certificates that never expire | Reasoned only. They grant no role, so it would be safe, but it replaces the chain verification of `crypto/tls` with our own. |
| A device asks a metadata server for a new chain in its last year | Built. It runs inside `Dial`, because a short command would exit before a background task finished. |

The warning came 30 days ahead. That is all the time that devices would have had after a renewal by hand, so it is now a year.

To test a real expiry, I created a cluster inside a `synctest` bubble whose clock stood 10 years less 170 s in the past, and ran
it with real processes and 30,000 enrolled devices, while two clients wrote and verified files. On 32 cores with a load average
above 100, `cluster renew` took 55 ms for 9 servers, and 29,999 devices connected, renewed and saved their chains in 103 s. After the
expiry a sample of 300 connected, the one device that I had left out failed, and two servers restarted. The load saw no error.

## Revocation

| Option | Assessment |
| --- | --- |
| An entry of the access log, like `revoke-admin` | Reasoned only. It needs a quorum, which the stolen key can prevent. A metadata server would have to run Raft with the thief before it could read the entry, and a restore from backups would forget it. |
| An X.509 revocation list | Reasoned only. It names serial numbers, so the authority needs a complete record of what it has issued, and an old copy of its directory has none. |
| A signed statement: this name's certificates issued before this time | Built. Statements merge by maximum, so any node can pass them on in any order, and the name can be used again. |

A revoked peer fails with `Unavailable`, so the existing handling of a server that is down does the rest. The check belongs to
the TLS network, which also closes the open connections in both directions, and costs nothing per request.

My first client read the revocations from the server that it took for the leader. The test with a revoked `meta-1` passed once and then
failed: the client had asked `meta-1`, the one server that is never told. It now asks all and waits for a majority. Connecting and
opening a volume took a median of 7.5 ms afterwards, against 4.8 ms in an earlier run under another load.

With 16 clients offering 400 mutations/s of `mixed` for 40 s, I renewed everything, and revoked and rejoined a storage server and a metadata
server: no error, no wrong answer, and a longest latency of 1.2 s on the same busy machine. `revoke-server` took 0.7 and 1.2 s, of which up
to 1 s is the wait for the next second, the resolution of a certificate's times.

## Following the manual

I ran `docs/operations.md` on five virtual machines, from the Debian package, through the loss of a metadata majority and a restore.
The machines' first process was not systemd, so systemd 252 ran in a PID namespace with the package's units. There was no SSH: each
command ran on its machine, and the outputs of `cluster issue` were copied as files. The rolling restart was spaced by 6 s instead of
`status --wait`. A loop of 277 verified writes saw no error from the addition of a server through that restart.

| Finding | Change |
| --- | --- |
| `apt install` failed without a mirror, because the package recommends `fuse3`. | The manual names `--no-install-recommends`. |
| `force-rejoin` with the survivor's address succeeded and changed nothing: the empty replacements are the ones that wait. | The manual and the help give the whole procedure. |
| `systemd-analyze security` rated the units 5.0. | 1.5 with a system call filter and more restrictions, under which the servers ran. |
| The container file needed a Go image, which I could not fetch. | It copies the released binary into an empty image. |
| `WORKDIR` did not create `/node` in that image. | An empty stage is copied there, with its owner. |

The steps with `renew` and `revoke-server` came later. I ran every command of the page again on the loopback addresses of one machine, with
shell functions for `ssh` and `systemctl`, and the renewal unit under systemd. Six servers ran from the image under Buildah's chroot
isolation, before the last change above; after it I repeated only a join. `podman run` failed, because its runtime does not support that
machine's hybrid cgroups.
