# rep1: one damaged file stopped the mirror

Found by a model testing the mirror.

- **Symptom:** as [site10](site10-uncopyable-file-stops-mirror.md).
- **Cause:** as site10.
- **Fix:** as site10.
- **Cost:** as site10.
- **Test:** `TestUnreadableBlocksStopNoOtherFile`.
