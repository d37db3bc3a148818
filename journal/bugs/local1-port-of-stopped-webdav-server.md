# local1 (open): another local user can take the port of a stopped WebDAV server

**Found by** a model reviewing the known bugs.

**Symptom.** After the server is killed, a listener on its address receives the next upload of a connected client in plaintext. It also gets the password, which is worthless by then: each start generates a new one.

**Cause.** HTTP does not authenticate the server, and the kernel frees the port with the process.

**Why it stays.** The client is the system's, and nothing of the server runs after `SIGKILL`. So either the client must authenticate the server, or something else must hold the port. Both need a step by the machine's administrator, and neither was built.

| Option | Assessment |
| --- | --- |
| Digest authentication | The impostor answers without a challenge, and clients send the body before any proof by the server. |
| HTTPS | It closes the leak, once each machine's trust store has a certificate of that user. |
| A port below 1024, or a socket that a service manager holds | It closes the leak on Linux, where the mount is the better choice. |
| A second process that holds the port | It ends with the same logout or kill. |

**Test.** `TestSuccessorOnPortOfWebDAVServerGetsNoUpload`, on real processes, is expected to fail.
