# lim3: on slow disks a refused fragment starved, and large puts failed

**Found by** a model testing the fix of scale3, which caused it. With two disks at 4 MiB/s, three puts of 200 MiB exited with 5 after 110 s. The same refusals made calls to hung disks time out after 41 s instead of at most 40.

**Cause.** A drive refused every large put of a session that had waited for 2 s, also those that a quorum needed. A refused one backed off, and later ones took each opening.

**Fix.** A drive refuses only once that session's waiting puts exceed what an upload has in flight, 48 MiB, or all waiting puts 256 MiB. Beyond the second limit a needed put can still lose its turn.

**Test.** `TestGateRefusesOnlyWithFullQueue`, and `TestTransfersWithoutProgressTimeOut/hung_disks`, which failed in 7 of 8 runs before.
