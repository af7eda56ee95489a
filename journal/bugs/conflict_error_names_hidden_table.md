# A 40001 named the table below a granted view

**Found by:** the tester of [the saved tables' snapshots](../saved-table-snapshots.md).

**Symptom:** The view's reader learned the name of a table that does not exist for it.

**Cause:** The new messages named any relation.

**Fix:** They name only a relation that the requester can name.

**Test:** `SavedTableSnapshotTest.conflictDoesNotNameATableBelowAGrantedView`.
