# One SELECT saw half of a swap

**Found by:** testing of the features for data teams.

**Symptom:** A query read a swapped table from before a transaction, and another table from after it.

**Cause:** The log moved each table of a running query to the answer's version by its id, and left a dropped or renamed one as it was compiled.

**Fix:** The log notes the first commit after a query's admission. If definitions have changed too, `AnswerCheck` runs the query again just below that commit. A repeatable-read transaction resolves names in the state of its snapshot.

**Cost:** Such an answer can be older than the first run's, and is marked stale if the query had waited for long.

**Test:** `SavedTableSnapshotTest.queryDoesNotSeeHalfOfASwapThatCommitsWhileItRuns` and `repeatableReadKeepsItsNamesAfterASwap`.
