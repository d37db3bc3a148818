# switch3: the refusal of a half-promoted standby gave advice that stopped the primary

Found by a model testing the mirror.

- **Symptom:** a switch is killed while the standby has the role `promoting`, and the primary returns with `promote --fenced`. `mirror run` and `switch` then exited with 4 and advised `mirror promote`, which fenced both sites without a warning.
- **Cause:** the mirror took that standby for a former primary, and began a failback. The standby answered with the general refusal of a member's request.
- **Fix:** the mirror refuses that role before it changes anything, with exit code 2, and names both remedies: an empty standby, or the promotion with its outage and the steps that end it. Neither loses a change.
- **Not done:** such a standby still cannot follow at once. No command leaves the role `promoting` except for `primary`, which makes the sites rivals, and another transition would change what replicas apply.
- **Test:** `TestRefusalOfHalfPromotedStandbyNamesWorkingSteps`, which also runs the second remedy.
