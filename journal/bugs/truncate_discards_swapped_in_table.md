# A TRUNCATE discarded a table that was swapped in after its copy

**Found by:** the tester of [the saved tables' snapshots](../saved-table-snapshots.md).

**Symptom:** A read-committed transaction copied a table, another swapped it, and the first truncated the new one. Its rows were lost.

**Cause:** The commit paired reads and replacements by id only.

**Fix:** Replacing a relation conflicts with an earlier read of another one under its name.

**Test:** `SavedTableSnapshotTest.truncationDoesNotDiscardATableThatWasSwappedInAfterItsCopy`.
