# epoch1: two fenced rivals were promoted to the same epoch, and both served

Found by a model testing the mirror. The fence of rivals caused it, so the fourth release does not have it.

- **Symptom:** both sites are fenced as rivals. The operator runs `promote --fenced` in one, loses it, and runs it in the other. Both then acknowledged writes for good, and the failback failed.
- **Cause:** rivals are fenced in one epoch, a fenced site learned no later one, and two primaries of one epoch were no rivals.
- **Fix:** a fenced site learns the epoch of a peer that serves, so its own promotion starts a higher one and fences that peer. If the sites had no contact between the two promotions, they are primaries of one epoch, and are now rivals: both are fenced when they meet. Both cases use the existing command `LearnEpoch`, so replicas apply nothing new.
- **Rejected:** different epochs for the two rivals. The higher one would then win, whichever was promoted last.
- **Cost:** sites that served in one epoch can have issued one snapshot ID twice. In six simulated cases with up to three snapshots in a site, the switch back either succeeded or refused and named the snapshots that it could not copy.
- **Test:** `TestLaterPromotionOfFencedRivalFencesEarlierOne`, `TestPrimariesOfOneEpochAreFencedUntilOperatorChooses`.
