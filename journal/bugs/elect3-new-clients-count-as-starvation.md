# elect3: a burst of new clients makes healthy leaders hand over

**Found** by a model, on 42 machines. While thousands of clients connected, two servers handed their shards over as starved. The other three led everything for 30 s, and six handovers followed.

**Cause.** Three late ticks sufficed. Handshakes and first requests delay the ticks of a healthy server for seconds, and a handover moves that work to the successor. Those runs did not record whether
handshakes, a collection or the host delayed the ticks, so the fix covers a short delay of any cause too. The log line of a handover now has the tick delay.

**Fix** (`measureDelayDuration`). The delay must last 0.7 s. While 100 or more clients connect per second, and for 2 s afterwards, that time does not start, up to 10 s in all.

**Rejected, by reasoning.** Subtracting a handshake's cost from each sample would excuse a starved server with steady new clients for ever.

**Cost.** A starved server hands over after about 1.0 s instead of 0.3, and after up to 10 s beside such a burst.

**Test.** `TestLeaderWithLateTicksHandsOverOnlyIfThatLasts` blocks the executor in virtual time. Its cases of a short pause and of a burst failed before.
