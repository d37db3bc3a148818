# elect3: a burst of new clients makes healthy leaders hand over

**Found** by a model, on 42 machines. While thousands of clients connected, two servers handed their shards over as starved. The other three led everything for 30 s, and six handovers followed.

**Cause.** Three late ticks sufficed. Handshakes and first requests delay the ticks of a healthy server for seconds, and a handover moves that work to the successor. Those runs did not record whether
handshakes, a collection or the host delayed the ticks, so the fix covers a short delay of any cause too. The log line of a handover now has the tick delay.

**Fix** (`measureDelayDuration`). The delay must last 0.7 s.

**Removed again.** 17419c1a also suspended that time, for up to 10 s, while 100 or more clients connected per second. That weakened the promise that a starved leader hands over in about 1 s, and no run showed that it was needed:
[6,000 new clients](../election-order.md#question-for-a-smaller-cluster) caused no handover even before the fix. The runs of 7,200 clients without a handover had both rules, so they do not show that 0.7 s alone suffices.

**Rejected, by reasoning.** Subtracting a handshake's cost from each sample would excuse a starved server with steady new clients for ever.

**Cost.** A starved server hands over after about 1.0 s instead of 0.3. A burst that delays the ticks for longer than that still causes a handover.

**Test.** `TestLeaderWithLateTicksHandsOverOnlyIfThatLasts` blocks the executor in virtual time. Its case of a short pause failed before.

**Why the rest has no test.** In virtual time, 3,000 clients that connected at once delayed the leader's ticks by 0 s, because computing does not advance that clock.
A test that blocks the executor in their place is the case "starved beside many connections", which must hand over.
