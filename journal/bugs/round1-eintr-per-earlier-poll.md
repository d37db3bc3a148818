# round1: an `io_uring` read gets one `EINTR` per earlier poll

**Found by** a model testing recent fixes.

**Symptom.** A program read a file of 100 bytes 200 times with a buffer of 4 KiB. The file was rewritten after the first read, and extended after the last. A read of the rest of the buffer got `EINTR` 200 times, and then the right bytes.

**Cause.** The fix of [retry1](retry1-continued-short-reads.md) in b1ef529 keeps a record per short read. If the matching records differ, all lose their digests, and each refusal removes only one.

**Open.** b1ef529 stays, because retry1 is a wrong answer. These changes were rejected by reasoning, and none was built:

- Removing all matching records at one refusal, or merging equal ones, lets the other continuations of a batch pass unchecked.
- Removing a record at its thread's next read of the same range does that too, because a request does not tell whether it belongs to the same batch.
- Comparing only the newest record serves an older call in flight from another generation.

**Test.** `TestShortRingCalls/RestAfterPolls` is expected to fail. It may pass, because the records depend on the kernel. It has not run on a kernel with ring2.
