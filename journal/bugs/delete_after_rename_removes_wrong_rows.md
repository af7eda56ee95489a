# A DELETE after a rename emptied the table

**Found by:** comparison of SQL with PostgreSQL.

**Symptom:** A transaction wrote a table, renamed it, wrote it again and deleted some rows. It deleted all.

**Cause:** The numbered copy that a `DELETE` reads had the table's id, so the transaction's changes were applied to the copy and not to the table.

**Fix:** The copy has its own id, and the statement reads it and its subqueries in one snapshot.

**Test:** `SavedTableSnapshotTest.deleteAfterARenameKeepsTheOtherRows` and `deleteReadsItsTableAndItsSubqueryAtOneVersion`.
