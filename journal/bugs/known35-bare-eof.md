# known35: a server at its connection limit gives a bare EOF

**Found by** the project's [scale test](../scale.md), in which 9,000 of 18,900 clients failed with `EOF`.

**Cause.** A server closes a connection beyond its limit, or beyond one identity's share, and logs why. The client reported only the socket's error.

**Fix.** If a connection is closed before the server's first message, the client's error names the limit and the server's log. An authenticated refusal would cost a full server a handshake for each redial.
The limit itself is unchanged.

**Test.** `TestErrorNamesTheConnectionLimit`.
