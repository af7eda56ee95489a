# Unrelated commits failed a repeatable-read transaction

**Found by:** the tester of [the saved tables' snapshots](../saved-table-snapshots.md).

**Symptom:** Its first query got 40001 if 1,024 commits had followed its first write. So did a `WITH` query with the name of a newer table.

**Cause:** The log remembers the versions of 1,024 commits. The names of a query are found from its tokens, and include those of `WITH` queries.

**Fix:** A held state learns the version of the next commit from its replica. After a conflict of names, the binder decides which of them are relations.

**Test:** `RelationVersionsTest.heldStateKnowsItsMaxVersionAfterTheLogHasForgottenIt` and `SavedTableSnapshotTest.withQueryMayHaveTheNameOfANewerTable`.
