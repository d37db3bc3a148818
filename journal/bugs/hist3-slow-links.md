# hist3, hist4, cli16, pub8, core1: transfers fail on a slow link

**Found by** models checking recorded histories (hist3, hist4, core1), testing the commands (cli16) and trying other systems' bug reports (pub8).

**Symptom.** `put`, `get` and `backup restore` of 24-64 MiB failed as "cluster unavailable" on a working link of 5-20 Mbit/s, after moving up to four times
the data. Many small files expired the session, with its locks and pins (core1). `fsck`, and the repair of a storage server on a slow link, failed likewise.

**Cause.** Each call kept up to 32 MiB in flight, whatever the link carried. Every request had a fixed deadline, and a late one was sent to more
servers, which slowed all the others. A session's renewals queued behind relayed commits.

**Fix.** Three mechanisms:

- One window per client and direction, sized by the measured rate.
- Timeouts that leave out time on the link. Acknowledged bytes alone are no proof of progress, because a server with a hung disk acknowledges them too. So a
  call is credited only with the lag of the pings behind it, measured from the start of the call, which also bounds a call that is retried for ever.
- No further copies of a moving transfer once a copy has proved redundant.

The final commit of an unmount had a fixed minute, and now has such a timeout. The forwarder's timeout is postponed like that of any call. The snapshot
coordinator's timeouts are unchanged: they cover only requests between metadata servers, which carry no blocks.

**Options rejected, by reasoning.** Never hedging a transfer whose bytes move lets one storage server on a 1 Mbit/s link set every client's rate. A window alone
fails when the rate falls, since what was admitted at 100 Mbit/s takes 50 s at 2. Timeouts alone leave renewals and small reads behind minutes of bulk data. A window
that frees every silent transfer floods the link after a short outage, so it frees them only while some server answers.

**Wrong guess.** The first tests blamed the client for a slow storage server and an expired session. Both were faults of the new shared link in `simnet`: it reserved
the receiver's link behind the sender's, and gave each small frame a whole turn. The test of hung disks first had a link of 100 Mbit/s, where its calls failed after 37-42 s
against a limit of 40: their 80 MiB of copies need 7 s, which do not count. It keeps the limit on a link of 10 Gbit/s.

**Cost.** A client starts with 1 MiB in flight, and again after 10 idle seconds, which costs a large transfer about two round trips. A slow link carries one redundant
copy now and then. After a fall from 100 to 2 Mbit/s, what was in flight is copied too: 32 MiB took 223 s to put and 192 s to get in the simulation.
Fast links kept their speed. In three alternating runs on a noisy VM with 32 vCPUs, `put` of 1 GiB took 2.6-3.3 s against 2.9-4.5 s before, `cat` 0.7-0.8 s
against 0.7-0.9 s, and `mixed` with 256 clients ran 5,000-6,300 per second against 4,100-6,200.

**Measured.** With real processes behind a link of 2, 20 or 100 Mbit/s and 50 ms, `put`, `cat`, `put -r`, `get -r`, the mount, WebDAV, `backup create`, `backup restore`
and `fsck` all completed. The link carried 1.06 to 1.62 times the data, headers and acknowledgements included.

**Tests.** `slow_link_test.go` in the root package, `internal/admin/backup` and `internal/server/storage`. The first also checks that a dead link, unreachable
servers and hung disks still time out, and that a slow storage server is still avoided.
