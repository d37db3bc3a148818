# tunnel1: a proxy could call as another metadata server

**Found by** a model comparing the tests with those of the third release.

**Symptom and cause.** A tunnel forwarded each call in an envelope in which the proxy named the caller. So the list of methods that accept such an envelope was dropped, and one modified metadata
server could vote and acknowledge entries as any other. It could also forge the target's replies.

**Fix.** A [tunnel](../tunnels.md) is a TLS connection from end to end, whose bytes the proxy copies. The target sees an ordinary connection, so it may run the third release. The list is back, without
`Survey` and `GetConsensusStatus`, which use tunnels now.

**Tests.** `TestProxyCannotCallAsAnotherMetadataServer` failed before. `TestForwardedCallOfMetadataServerGainsNoRights` has the third release's refusals again. `TestTunnelAuthenticatesBothEnds` and
`TestRevocationOfTargetEndsTunnel` are new.
