# dr8: a returning old primary fenced the standby that was promoted after it

**Found by** a model testing disaster recovery.

**Cause.** `promote --fenced` after an interrupted switch skips the epoch that the standby may have started. If the standby starts it only later, the lower number has the newer changes, and the number decided.

**Fix.** The site records the skipped epoch. If its peer is a primary in that epoch, servers and the mirror fence both at the next one, and the operator chooses with `promote --fenced`. The failback keeps the other's changes.
Letting an unplanned promotion outrank the skip only moves the bug to the opposite order. Nor does it help to ask whether the standby's promotion was planned: `promote` can finish a planned one much later.

**Cost.** If the switch did promote the standby, which was then lost before the old primary learned of it, its return now stops the serving site until an operator acts.

**Test.** `TestSitesThatWereBothPromotedAreFencedUntilOperatorChooses`.
