# switch5: a switch that waited for its standby fenced the returned primary again

Found by a model testing the fix of [switch4](switch4-waiting-switch-ignores-returned-primary.md). The fourth release has it too.

- **Symptom:** the standby is lost during the last copy, and the operator runs `promote --fenced`. When the standby returned, the switch fenced the serving primary again, and exited with 0. Nothing was lost.
- **Cause:** each attempt attached the standby in the primary's current epoch, and fenced that one.
- **Fix:** a switch fences only the epoch that it first read in the primary. It fails if an attempt attaches in another.
- **Cost:** one more call, before the fence.
- **Test:** `TestSwitchFencesNoPrimaryThatReturnsDuringLastCopy`.
