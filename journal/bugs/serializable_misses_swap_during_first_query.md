# SERIALIZABLE missed a table that was swapped during its first query

**Found by:** the tester of [the saved tables' snapshots](../saved-table-snapshots.md).

**Symptom:** A transaction with write skew committed.

**Cause:** The first version of the fix took the state from after that query, which no longer had the table that was read.

**Fix:** The earlier state is kept if no commit lies at or below the answer, and reads are recorded from the query's own resolution.

**Test:** `SavedTableSnapshotTest.serializableValidatesATableThatIsSwappedDuringItsFirstQuery`.
