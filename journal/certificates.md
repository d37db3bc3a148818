# Joining servers and renewing certificates

## Problem

Each of 85 servers needs a certificate, and later a new one without a restart. `cluster init` wrote a directory per server to
be copied by hand, and a server read its certificate once.

## Options

| Option | Assessment |
| --- | --- |
| Join tokens, with the authority's key on the metadata servers | Reasoned only. It allows short lifetimes and automatic renewal. But any one metadata server could then issue every role, the cluster must run before its servers can join, and a server that is off past its expiry needs a second path. |
| A signing request from the server | Reasoned only. The private key would never travel, but it takes three steps, and whoever holds the authority's key can impersonate the server anyway. |
| `cluster issue` piped through SSH into `cluster join` | Built. One line, with no key in an argument, and the same line renews. It needs no running cluster. |

The price is that renewal is manual, so lifetimes are long, and that nothing revokes a server's certificate.

`join` does not run `meta init`. Repeating a join is the natural response to a lost disk, and initializing there would make a
replica vote as if it had never stored anything.

## Reloading

A server reads its files every 5 s, and hands the newest valid pair to each new TLS handshake. I preferred that to SIGHUP
because it needs no second command and works in a container. The key and the certificate are two files; between their two
renames they do not match, and the server keeps the old pair. A crash at that point needs the join repeated.

## Check

I ran the commands of `docs/operations.md` in order, with the Debian package installed, on loopback addresses of one machine.
Shell functions stood in for `ssh` and `systemctl`, and started the units' `ExecStart` as the account `blindfs`. During adding,
draining, emptying and moving servers, the rolling restart and a renewal, 8 clients offered 200 mutations/s of `mixed`:
9,000 operations, no error, no wrong answer, and a longest latency of 717 ms. The units passed `systemd-analyze verify` but
have not run under systemd, and the container file has not been built.
