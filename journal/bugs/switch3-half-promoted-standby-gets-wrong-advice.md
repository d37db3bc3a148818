# switch3 (open): a half-promoted standby cannot follow a primary that has returned

Found by a model testing the mirror.

- **Symptom:** a switch is killed while the standby has the role `promoting`, and the primary returns with `promote --fenced`. `mirror run` and `switch` then exited with 4 and advised `mirror promote`, which fenced both sites without a warning.
- **Cause:** the mirror took that standby for a former primary, and began a failback. The standby answered with the general refusal of a member's request.
- **Fix of the advice:** the mirror refuses that role before it changes anything, with exit code 2, and names both remedies: an empty standby, or the promotion with its outage and the steps that end it. Neither loses a change.
- **Open:** such a standby still cannot follow at once. No command leaves the role `promoting` except for `primary`, which makes the sites rivals, and another transition would change what replicas apply.
- **Attempt:** a build let the mirror finish the promotion, and fence the standby with its next call. In the simulation the switch then succeeded. With a pause of 2 s between the two calls, the sites met as rivals, and the serving primary was fenced. It was dropped, because a paused or killed `mirror run` would cause an outage.
- **Test:** `TestRefusalOfHalfPromotedStandbyNamesWorkingSteps` expects the switch to fail, checks the refusal, and runs the second remedy.
