# switch4: a switch that waited for its standby promoted it after the primary's return

Found by a model testing the fix of [site31](site31-late-promotion-skips-confirmation.md).

- **Symptom:** the standby's site goes down just after the fence. While the switch retries, the operator runs `promote --fenced`, writes and revokes a member. When the standby returned, the switch exited with 0. If the primary was down by then, the standby served the old files to the revoked member without `mirror confirm`. Otherwise both sites were fenced.
- **Cause:** the promotion repeated its calls to the standby for up to 150 s, and never asked the primary again.
- **Fix:** a switch reads the primary's epoch directly before it begins the promotion, and again before it finishes it. It fails if the primary has returned or does not answer. It also fails if the primary's answer after the promotion shows a return.
- **Limit:** the request that finishes the promotion can still arrive after a return that follows the last check, as if the standby had applied it just before its outage. The operator who returns the primary cannot tell either case from a lost standby. Both sites are fenced when they meet.
- **Cost:** two more calls to the primary without service. A primary that is lost after the last copy now stops the switch, and the standby then needs `mirror promote` and `mirror confirm`.
- **Test:** `TestWaitingSwitchLeavesReturnedPrimaryInService`, `TestWaitingSwitchPromotesNoStandbyOfLostPrimary`, `TestSwitchFailsIfPrimaryReturnsDuringPromotion`.
