# A saved table got two rows with one primary key

**Found by:** testing of the features for data teams.

**Symptom:** A repeatable-read transaction committed a key that another had committed before it began.

**Cause:** Its first `INSERT` saw the latest files, and its second an older revision. The commit skipped the files that the first had seen.

**Fix:** All statements of the transaction read one snapshot, and the commit skips only files that every statement has checked. A read-committed query that would return an own and a concurrent row with one key fails with 40001. `StoredKeyCheck` reads the keys of tables from earlier releases. For a duplicate it logs a warning, warns the owner with each query over the PostgreSQL protocol, and hides the key from the binder.

**Cost:** Each coordinator reads the keys of those tables once after each start.

**Test:** `SavedTableSnapshotTest.repeatableReadChecksKeysFromBeforeItsFirstStatement` and `queryDoesNotReturnAKeyThatTwoTransactionsHaveInserted`; `SavedTableCommitTest.duplicateKeyOfAnEarlierReleaseIsReportedAndNotReliedOn`.
