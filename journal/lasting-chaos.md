# Lasting faults on real processes

The faults of `blindfs chaos` ended within 8 s and a call may take 30 s, so a stall that lasts as long as its fault passed. `chaos lasting` keeps each fault for 38 s.

## Choices

| Problem | Choice | Rejected |
| --- | --- | --- |
| Break one link without root | A proxy at each server's address. It asks `sock_diag` for the dialer's socket, and finds that among a process's descriptors. | Network namespaces and nftables need root. TLS 1.3 hides the dialer's certificate. |
| I/O errors | `prlimit` lowers the limit on file sizes or descriptors to 0 for 1 s. | Device mapper needs root, and file modes affect neither root nor open files. |
| Wrong clocks | Only in the SDK's clients, by `client.Config.WallClock`. | A time namespace leaves the wall clock alone, and Go does not read it through the C library. |
| Conditional calls | A success requires the expected contents. A refusal constrains nothing. | Equal contents can be two generations, so a refusal cannot be judged. |
| Locks | Each holder writes at the size that it sees, and closes. No offset may repeat. | A counter in memory does not span processes. |

## Controls

| Build | Result |
| --- | --- |
| Servers and front ends of 3236469, one broken link between metadata servers | 8 calls failed, one took 33 s, and 5 histories of conditional calls were not linearizable |
| `Lock` takes a shared lock, and writes by path skip their name check | `locks` failed, and 26 such histories were not linearizable |
| `Close` keeps its locks | The clients hung, and the run failed before its first fault |

The first two runs without such a change found [chaos1](bugs/chaos1-store-committed-despite-eio.md) and [chaos2](bugs/chaos2-sendfile-hangs.md).
