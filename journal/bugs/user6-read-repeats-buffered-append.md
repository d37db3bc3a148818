# user6: a read returns a buffered append at an offset that it never has

**Found by** a model testing the clients and connectors.

**Symptom.** With `--write-back` and a buffered append, 402 of 2,417 reads at the end of a log that another mount extended returned that record again.

**Cause.** A read past the end did not tell the size, so a second lookup fetched it. If the file had grown in between, the read's offset counted as its end.

**Fix.** `ReadWithInfo` also describes the generation of a read past the end, and the buffered changes are applied to that size. Reading again
when the two generations differ could starve beside a busy appender.

**Cost.** None. Such a read takes one lookup less.

**Test.** `TestBufferedAppendFollowsTheGenerationOfTheRead`.
