# pause1 (partly fixed): a pause of a slow link of over 10 s could triple an upload

**Found by** one failure of `TestPauseOfSlowLinkDoesNotMultiplyTheUpload` on a loaded machine, which 500 reruns did not repeat.

**Cause.** Two timers of 10 s raced. If the forwarder's connection failed first, the client used a forwarder again. If the limit on silence with failed samples came first, it sent
three copies. The test's pause happened to start where the connection nearly always wins. Of 33 starts between 0.3 and 1.5 s, 23 took 33 s instead of 17.6 s, and 12 of those for this cause.

**Fix.** That limit is derived from the longest silence of a connection, and outlasts it.

**Cost.** If a forwarder hangs while its kernel answers, and the samples to its peers fail too, the copies start after 15 s instead of 10 s.

**Left.** The other 11, from 1.11 s on, still take 33 s. Presumably a sample has succeeded just before the pause, and still counts as proof that the link works.

**Test.** `TestPauseOfSlowLinkDoesNotMultiplyTheUpload/sample_fails_first`.
