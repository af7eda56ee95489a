# A repeatable-read transaction missed a commit from before its BEGIN

**Found by:** testing of the features for data teams.

**Symptom:** A transaction whose first query named no saved table got the current version, which lay below an acknowledged commit. Archiving and truncating the table then destroyed those rows.

**Cause:** Only a query that named a table had to reach that table's version. An `INSERT ... VALUES` fixed no snapshot at all, so a later query also saw commits from after it.

**Fix:** The first statement synchronizes with the leader and takes a `RelationSnapshot`. The first query prefers a version that has every saved row. If an offline site holds it lower, a table with later commits gives 40001. After a first statement that writes, the first query stays below any later commit.

**Cost:** One read barrier for each such transaction, and a new snapshot version if a saved table was written since the current one.

**Test:** `SavedTableSnapshotTest.repeatableReadSeesCommitsFromBeforeItsFirstStatement`, `transactionAtAnOlderVersionFailsOnlyForTablesWithLaterCommits` and `insertOfValuesFixesTheSnapshot`.
