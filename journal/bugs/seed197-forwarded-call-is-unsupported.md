# seed197: a current client is told to upgrade

**Found by** seed 197 of `TestSeeds`, once. Eight replays passed, so the cause is from reading the code.

**Symptom.** A call failed with "runs a release below feature level 2" while the network reordered frames.

**Cause.** The target of a forwarded request sees the cluster ID that the proxy has announced. A proxy's announcement can be late in the simulation, and a proxy on an empty disk has none. A client
retried that refusal only on a direct call.

**Fix.** It retries a forwarded call too.

**Test.** `TestProxyWithoutClusterIDDoesNotMakeCallerUnsupported`.
