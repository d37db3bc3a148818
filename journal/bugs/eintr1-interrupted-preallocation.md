# eintr1: a signal stopped a storage server at its start

**Found by** one run of the tests on Linux 6.1, where a server failed with "interrupted system call".

**Cause.** Presumably `fallocate`, which that kernel's tmpfs abandons for any pending signal. The message does not name the call, and it was not reproduced.

**Fix.** The servers' own preallocations repeat after `EINTR`.

**Test.** `TestInterruptedCallIsRepeated` covers only the repetition.
