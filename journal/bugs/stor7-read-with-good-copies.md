# stor7: a read failed although each block had two good copies

**Found by** a model testing the storage servers. With one flipped bit on each of three servers, in different blocks of one fragment, `cat` exited with 7.

**Cause.** A server refuses a range for one bad block, and the client bisected only between ranges.

**Fix.** It also bisects inside a range. **Cost:** a read of a fragment that no server has makes up to 8 more rounds of requests before it fails.

**Test.** `TestReadAssemblesFragmentFromDamagedReplicas`.
