# What the new write path did on one machine

Cached maps and one upload cut a `mixed` mutation from 3.2 to 2.7 steps, from 10.1 to 5.8 client messages, and from 23.4 to 11.7 kB on the client's link.
On [separate machines](scale.md) the rate rose by a third. On one machine it did not, probably because a forwarded copy uses the same CPUs and disk whoever sends it.

`7213ce6` and `36dcf1d` alternated on an idle VM with 32 AMD EPYC vCPUs. `mixed` ran for 20 s with 512 clients, and the lone writer for 5 s. Steal time was up to 6.5% in the
first round, and below 1% later. `36dcf1d` is not in the history; it had cached maps, one upload and the smaller relay, like `309958c`.

| | `7213ce6` | New |
| --- | --- | --- |
| `mixed`, `relay_rate = 200`, mutations/s | 12,947 / 20,034 / 23,516 | 17,467 / 21,575 / 22,626 |
| `mixed`, defaults | 20,018 / 23,581 / 27,293 | 19,738 / 20,968 / 22,824 |
| Lone write, p50 ms | 2.43 / 1.96 / 1.70 | 2.12 / 1.77 / 1.88 |

So the default on one machine is about a tenth slower than it was. That is the cost of removing a default that only loopback had, and real clusters
never got that tenth. The new build was not profiled on one machine.

## With shard subsets, read leases and stripe records

At `cf328f9`, three alternating runs of `mixed` gave 18,900 to 20,500 a second, against 21,500 to 27,100 for the first release with its loopback default.
`shared-log` did not slow down, and `small-files` lost 5 to 20%, for a cause that was not looked for. With `relay_rate = 200` the first release gave only 8,900
to 14,100. That would be the goal of twice the rate, but I do not count it: those runs came second on their cluster, 5 s after a restart.
