# user7: a stalled `PUT` blocked its server after a suspension

Found by a model testing the clients and connectors.

**Symptom.** After a suspension past the session, no mutation had a response until a half-sent `PUT` ended.

**Cause.** That request held byte-range locks on the root. Lost locks conflict with every other owner in the client, and nothing ended a request that was blocked on its body.

**Fix.** While it waits for the body, the request checks its locks every second. If they are lost, it fails the read with a deadline, answers 503 and closes the connection.

**Alternatives, not built.** Releasing the locks from outside would let the request commit without them. A read timeout would fail uploads from a slow pipe.

**Cost and limits.** Up to one request to a metadata server per second and waiting upload, if the root has changed.

**Test.** `TestStalledPutEndsWithItsSession`.
