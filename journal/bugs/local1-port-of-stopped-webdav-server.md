# local1 (open): another local user can take the port of a stopped WebDAV server

**Found by** a model reviewing the known bugs.

**Symptom.** After the server is killed, a listener on its address receives the next upload of a connected client in plaintext. It also gets the password, which is worthless by then: each start generates a new one.

**Cause.** HTTP does not authenticate the server, and the kernel frees the port with the process.

**Why it stays.** The client is the system's, and nothing of the server runs after `SIGKILL`. So either the client must authenticate the server, or something else must hold the port. Both need a step outside the product.

| Option | Assessment |
| --- | --- |
| Digest authentication | The impostor answers without a challenge, and clients send the body before any proof by the server. |
| HTTPS | It closes the leak, once each machine's trust store has a certificate of that user. |
| A port below 1024, or a socket that a service manager holds | It closes the leak on Linux, where the mount is the better choice. |
| A second process that holds the port | It ends with the same logout or kill. |

**Attempt.** A model built three of them as stand-alone prototypes, not in the product. Each served one upload of curl 7.88.1 and got `SIGKILL`. A successor then tried to take its port, and curl uploaded again. Each case ran once.

| Prototype | The first upload | The successor |
| --- | --- | --- |
| Basic authentication, as today | Succeeds | Gets the plaintext |
| Digest authentication | Succeeds | Gets the plaintext |
| HTTPS, certificate not trusted | Fails | Gets nothing |
| HTTPS, check disabled | Succeeds | Gets the plaintext |
| HTTPS, certificate trusted | Succeeds | Gets nothing |
| A second process holds the socket, and survives | Succeeds | Cannot bind |
| That process is killed too | Succeeds | Gets the plaintext |

So only a trusted certificate closes the leak. That is a new feature with a step in each laptop's trust store, and the clients that need it, those of Windows and macOS, cannot be tested here.
A holder that survives would also keep the port from the next start, unless it hands the socket over.

**Test.** `TestSuccessorOnPortOfWebDAVServerGetsNoUpload`, on real processes, is expected to fail.
