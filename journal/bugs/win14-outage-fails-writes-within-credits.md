# win14: in an outage, SMB writes failed although the client stayed within its credits

**Found by** a model testing SMB.

**Cause.** An interim response returned its request's credits, and the server refused requests beyond 4,096 running credits.

**Fix.** Beyond that the client is left one credit, and the final response has the rest. A client can still add one 64 KiB request every 2 s with that credit, so the bound on memory remains, at 8,192: over two hours of outage.

**Test.** `TestWritesWithinCreditsOutlastOutage`.
