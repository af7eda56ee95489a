# A follower missed an acknowledged commit

**Found by:** testing of the features for data teams.

**Symptom:** A query at a follower read a site table that a new saved table had just hidden, or lacked new rows of a table that its transaction had changed.

**Cause:** The log checked the definitions only of a query that used a saved relation, and did not update a table with uncommitted files.

**Fix:** Each submission has the version of the definitions that it was resolved at. The log refuses an outdated one while any saved relation has a site table's name, and the coordinator then resolves it again. The second case ended with [own_change_mixes_snapshots](own_change_mixes_snapshots.md).

**Cost:** About 50 bytes in each submission.

**Test:** `RelationVersionsTest.submissionIsRefusedIfANewRelationHidesASiteTable` and `fixedNamespaceIsReadBelowTheFirstCommitThatItLacks`.
