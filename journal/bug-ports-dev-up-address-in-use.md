# `dev up` fails with "address already in use"

**Found by** the models that ran many local clusters at once.

**Cause.** A port was free when it was chosen, and another cluster chose it before the node had started.

**Fix.** `dev up` holds a UDP socket with each chosen number until the nodes run, and skips numbers that another holds. A loopback address for each cluster
was rejected, because scripts rely on 127.0.0.1. Another program can still take the port of a node that is down.

**Test.** `TestConcurrentClustersChooseDifferentPorts`.
