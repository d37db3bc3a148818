# rep9: the mirror ignored blocks that the standby had lost

Found by a model testing the mirror.

- **Symptom:** the lag was normal, `switch` succeeded, and the file was unreadable.
- **Cause:** only changed maps were compared.
- **Fix:** the cluster's status lists the placement groups that no server has whole. The mirror reads those, and copies what is lost. Until then `switch` refuses and `mirror status` fails.
- **Cost:** a status call every 20 s. Damage that no scrub or read has found yet is not seen.
- **Test:** `TestStandbyGetsLostBlocksAgain`, `TestSwitchRefusesStandbyThatLacksBlocks`.
