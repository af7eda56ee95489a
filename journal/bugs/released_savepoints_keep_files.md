# Released savepoints kept their files staged

**Found by:** testing of the features for data teams.

**Symptom:** A transaction with a savepoint around each write failed with 53400.

**Cause:** The files of savepoints were released only at the transaction's end.

**Fix:** Each file counts the savepoints that have it.

**Test:** `SavedTableCommitTest.releasedSavepointsKeepNoFiles`.
