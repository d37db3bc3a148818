# raft7: every command waits 5 s for unreachable servers

**Found by** a model following others' leads.

**Symptom.** With two of three metadata servers unreachable from the client, each `stat` took 5.7 s.

**Cause.** A new client waited for a majority's revocations until the calls timed out, and then went on without them.

**Fix.** It waits at most 1 s after the first answer; later answers still take effect. The script's commands take 1.7 to 2.2 s. Skipping
unresponsive servers would not have helped: a connection that is still being dialled does not count as one.

**Cost.** A revoked server is trusted until another answers, which now holds from 1 s on, not 5 s.

**Test.** `TestDialDoesNotWaitForUnreachableMajority`.
