# switch6 (open): a failing switch attaches a detached standby again

Found by a model testing the fix of [switch5](switch5-waiting-switch-fences-returned-primary.md).

- **Symptom:** while a switch waits for its standby, the operator runs `promote --fenced` and `mirror detach`. The switch fails, but first attaches that standby, so the primary refuses another until a second detach. Nothing is lost.
- **Cause:** the switch checks the primary's epoch after `attach`.
- **Attempt:** none, for lack of time. The check belongs in `attach`, after both sites have answered and before its first change.
- **Test:** the case `detached` of `TestSwitchFencesNoPrimaryThatReturnsDuringLastCopy` is expected to fail.
