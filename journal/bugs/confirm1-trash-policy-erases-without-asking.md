# confirm1: `trash policy` erases entries without asking

**Found by** a model testing the manual against the product.

**Symptom.** The manual says that a command that destroys data asks or needs `--yes`. `trash policy --retention 0` erased the trash and had no such flag.

**Cause.** The command was treated as a setting.

**Fix.** It asks if it lowers a limit below what the trash has: the count, the size, or the age of an entry by the wall clock, which is at least its service time.

**Cost.** A script that lowers a limit needs `--yes`. A lower retention lists the trash first.

**Test.** `TestTrashPolicyThatErasesEntriesNeedsConfirmation`.
