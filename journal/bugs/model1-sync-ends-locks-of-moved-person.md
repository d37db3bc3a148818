# model1: a sync ended the locks of a person who moved between groups

**Found by** [the model test](../access-model.md), in 1 of its first 120 seeds.

**Symptom.** `group sync` moved a person between two groups that both had a volume. That person's session ended, with its locks and open files. An interruption could leave the person without the volume.

**Cause.** The groups changed concurrently, each with its removals first.

**Fix.** The sync first makes the additions of those who also leave a group. It goes on to the removals even if one of these fails.

**Cost.** Removals wait for those additions, and for no others.

**Test.** `TestSyncKeepsLocksOfPeopleWhoSwapGroups`.
