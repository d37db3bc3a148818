# oper4: `cluster renew` skipped a running, drained server

Found by a model testing the operator's tools.

- **Symptom:** it renewed "6 of 6" of 7 servers, and the spare's certificate expired.
- **Cause:** `listTargets` took every drained server for retired.
- **Fix:** it is retired only if it is also marked down.
- **Check:** a script on real processes now renews 7 of 7. There is no Go test.
- **Cost:** between stopping a drained server and its being marked down, the command reports it as not reached.
