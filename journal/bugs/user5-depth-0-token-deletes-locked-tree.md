# user5: a token of depth 0 deleted a locked tree

Found by a model testing the clients and connectors.

**Symptom.** With a shared lock of depth 0 on a directory, a client deleted it, although another had locked the whole tree.

**Cause.** `checkTokens` compared only the root of each lock.

**Fix.** A `DELETE`, `MOVE` or `COPY` that removes a directory of a locked tree needs a token of depth infinity for it.

**Alternatives, not built.** Comparing only the depths would refuse the holder of a depth-0 lock on a file, for which depth has no meaning.

**Cost and limits.** One lookup, only if such a token is missing.

**Test.** `TestDepthZeroTokenRemovesNoLockedTree`.
