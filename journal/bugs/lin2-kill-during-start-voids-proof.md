# lin2: a kill during a start voided the proof of a current disk

Found by a model testing restarts.

- **Symptom:** with one metadata server down, another that was killed while it started needed `cluster resume`.
- **Cause:** the start cleared the token in the runtime directory before its new continuity file was durable.
- **Fix:** the old token stays until then, and the new file accepts it. Only a failed write clears it.
- **Test:** `TestKillDuringStartKeepsProof`.
