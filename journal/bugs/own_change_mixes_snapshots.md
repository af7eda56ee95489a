# After its own write, a query saw half of another transaction

**Found by:** testing of the features for data teams.

**Symptom:** A read-committed transaction read the table that it had changed from before a commit, and another table from after it.

**Cause:** The log moved every table to the answer's version, except those with uncommitted files.

**Fix:** Such a query takes one snapshot after a read barrier, and the log moves none of its tables. If a commit lands at or below its version, it runs again just below that commit.

**Cost:** A read barrier for each query after a write to a committed table.

**Test:** `SavedTableSnapshotTest.queryAfterAnOwnChangeDoesNotSeeHalfOfACommit`.
