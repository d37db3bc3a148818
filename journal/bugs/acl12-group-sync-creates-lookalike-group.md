# acl12: `group sync` created a group that looked like another

**Found by** a model testing people, groups and walls.

**Symptom.** `Tax` beside `tax`, or another normalization, made a new group, and those who had left the old one kept their access. With `--skip-unenrolled`, another spelling of a person removed that person.

**Cause.** Names were compared as bytes.

**Fix.** `group create` and `group sync` refuse a new group whose folded name exists or is in the file. A sync also refuses to remove a person for a row with another spelling. Taking one name for the other would guess.

**Cost.** Groups that differ only so and exist already still work.

**Test.** `TestSyncRefusesOtherSpellings`.
