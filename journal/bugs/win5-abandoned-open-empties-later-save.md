# win5: an abandoned SMB open emptied a file that was saved after the reconnection

**Found by** a model testing SMB.

**Cause.** A request ran to its end under the server's context, whatever became of its connection, and `PreviousSessionId` was ignored.

**Fix.** The unit is the tree, since a disconnect, a logoff and a replaced session all end trees. Its requests are cancelled, its handles closed, and then its abandoned operations aborted. No open begins before that.
Ordering alone would not do: without a second save on that laptop, the open would still empty another laptop's. Closes and locks keep the server's context, because they only release the handle's state.

**Cost.** After a disconnect, that laptop's opens wait for the old connection's closes, also in other volumes.

The same change verifies a signed `CANCEL`, returns `NTLMSSP_NEGOTIATE_56`, exchanges keys only with `SIGN` or `SEAL`, and lets a 65th unauthenticated connection end the oldest. Only the last has a test of its own.

**Test.** `TestAbandonedOpenChangesNothing`, `TestReconnectionClosesHandlesOfPreviousSession` and `TestAnonymousConnectionsExcludeNobody` failed before. `TestOpenFollowsRequestsAndClosesOfEndedConnection` guards the cleanup of a cancelled open.
