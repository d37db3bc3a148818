# flaky1: a chaos run on a starved machine had no successful `RemoveIfUnchanged`

**Found by** CI, in `TestNoCallFailsOrStallsUnderLastingFaults`. A model repeated it with both clusters on one CPU.

**Symptom.** One run had 61 calls of `Stat` on a register, two conditional writes and no conditional removal. None had failed.

**Cause.** The clients move to a new register every second, and made a conditional call only on one that existed. On a starved machine a burst takes longer than that, so nearly every register was new.

**Fix.** A client that has drawn a conditional call on an absent register still makes the plain write that replaced it, and then also the `Stat` and the conditional call. No call, limit or assertion was removed.
Six runs, two on each CPU, had 10 to 19 successful removals, against 0 and 3 before. The count of `Dial and ReadFile` is as low as 2 in such runs, which is unchanged.

**Test.** That test, under `taskset -c 0` with `-parallel 2`.
