# lim3 (open): on very slow disks, concurrent large puts fail where they only took long

**Found by** a model testing the fix of scale3, which caused it. With two disks at 4 MiB/s and the third server paused, three puts of 200 MiB exit with 5. The fourth release finishes them in 170 s, and fails with four.

**First guess.** A drive refused every large put of a session that had waited for 2 s, also those that a quorum needed, and later ones took each opening. So a drive now refuses only once that session's waiting
puts exceed 48 MiB, or all waiting puts 256 MiB. That fixed a second regression: calls to hung disks had timed out after 41 s instead of at most 40. It did not fix this one. Single runs on a busy machine:

| Limits for a session and for all | The three puts | scale3's longest small write |
| --- | --- | --- |
| None | Fail after 110 s | 0.27 s |
| 48 and 256 MiB, which is kept | Fail after 199 s, refused | 0.36 s |
| 160 and 512 MiB | Time out after 169 s | 0.41 s |
| 512 and 512 MiB | Time out after 173 s | 0.61 s |

So the refusal is not the cause. One connection reached its 128 MiB in flight, which is three times an upload's buffer. Presumably repeated and abandoned requests keep their turns at the gate, and the next attempt is to merge or cancel them.
The fix of scale3 stays, because that bug stalled every client.

**Test.** `TestGateRefusesOnlyWithFullQueue`, and `TestTransfersWithoutProgressTimeOut/hung_disks`, which failed in 7 of 8 runs before. The open case has none.
