# `dev up` fails with "address already in use"

**Found by** the models that ran many local clusters at once.

| Cause | Fix | Test |
| --- | --- | --- |
| A port was free when it was chosen, and another cluster chose it before the node had started. | `dev up` holds a UDP socket with each chosen number until the nodes run, and skips numbers that another holds. | `TestConcurrentClustersChooseDifferentPorts` |
| A new cluster chose the port of a node that was down, after `dev down` or a kill. That node could then not restart. | The user's cache directory has a symbolic link from each port to its cluster. `dev up` skips the port while that cluster lists it. | `TestStoppedClusterKeepsItsPorts` |

A loopback address for each cluster was rejected, because scripts rely on 127.0.0.1. New ports at a restart would strand the clients that are running.

**Measured** beside a stream of outgoing connections. Each round stopped 8 clusters, started 8 new ones, and restarted the first 8.
Before the second fix, 9 of 112 restarts failed. After it, none of 136 did, and no two clusters shared a port.

**Wrong guess.** A killed node might release its `process.lock` before its sockets. None of 1,295 restarts at once after `SIGKILL` failed.

**Cost.** Up to 22,768 links stay in the cache directory, and a stopped cluster keeps its ports until its directory is removed.

**Left.** The port of a node that is down can still be taken by another program, or by a `dev up` of an earlier release or with another cache directory.
