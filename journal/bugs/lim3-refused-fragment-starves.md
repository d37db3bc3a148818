# lim3: on very slow disks, concurrent large puts failed where they had only taken long

**Found by** a model testing the fix of scale3, which caused it. With two disks at 4 MiB/s and the third server paused, three puts of 200 MiB exit with 5. The fourth release finishes them in 170 s, and fails with four.

**First guess.** A drive refused every large put of a session that had waited for 2 s, also those that a quorum needed, and later ones took each opening. So a drive now refuses only once that session's waiting
puts exceed 48 MiB, or all waiting puts 256 MiB. That fixed a second regression: calls to hung disks had timed out after 41 s instead of at most 40. It did not fix this one. Single runs on a busy machine:

| Limits for a session and for all | The three puts | scale3's longest small write |
| --- | --- | --- |
| None | Fail after 110 s | 0.27 s |
| 48 and 256 MiB, which is kept | Fail after 199 s, refused | 0.36 s |
| 160 and 512 MiB | Time out after 169 s | 0.41 s |
| 512 and 512 MiB | Time out after 173 s | 0.61 s |

So the refusal was not the cause.

**Cause.** A `put` has 32 MiB in flight, so with three of them each fragment waits for 26 of its 30 s. After 22 s the client repeats a fragment to the server that has not confirmed it. That repetition took
a turn of its session at the gate, and counted toward the session's 48 MiB, although it wrote nothing. So the session's wait grew, and caused further repetitions. After the first timeout `put` started its file again,
and the garbage of the abandoned attempts then took most of the disks' time.

**Fix.** A repetition costs the drive nothing: it joins the pending put, or bypasses the gate if its blocks are stored. And a large transfer's timeout restarts whenever one that began before it is delivered, so the
client's own queue cannot use it up. Later transfers extend nothing, so one to a hung server still ends. Single runs on a busy machine:

| Build | Three puts | Five puts |
| --- | --- | --- |
| Before | Fail after 180 s | |
| Repetitions join only a put that still waits | Fail after 200 s, and after 170 s | |
| That, and the timeout | 160 s, with 111 refusals | Fail after 170 s |
| **Repetitions during and after the write are free too** | 160 s, none refused | 260 s |

The disks need 150 and 250 s. I had guessed that merging at the gate would do, but 22 s is just when a fragment leaves it.

**Tests.** `TestRepeatedLargePutsTakeNoTurnsOfTheirSession`, `TestTimeoutOfLargeTransferExcludesItsWaitBehindEarlierOnes`, `TestGateRefusesOnlyWithFullQueue`, and `TestTransfersWithoutProgressTimeOut/hung_disks`.
