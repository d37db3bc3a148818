# turn1: puts of one path that shared a client failed after 30 s

Found by a model testing the SDK. It is a rest of load1.

- **Symptom:** with 10 clients of 30 goroutines, 72 to 87 of 300 puts failed. The same calls on 300 clients took 2.3 s.
- **Cause:** a shard reserves an entry for a session. All calls of the holder went on together, one won, and its release ended the others' waits.
- **Fix:** the calls of one client queue for each reservation, so a session has one call in the shard's queue.
- **Limit:** the 300 puts take 0.8 s. By calculation a turn takes about four round trips, so one path still takes only some hundred concurrent puts within the timeout from clients 30 ms away.
- **Test:** `TestConcurrentPutsThatShareClientsTakeTurns`.
