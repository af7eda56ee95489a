# A dropped table failed queries on other tables

**Found by:** testing of operations.

**Symptom:** After `count(*)` had read a table without a date column, dropping the table or widening its key failed
every query on that site with 55000 for ten minutes.

**Cause:** A log subscription ended only when one of its columns left the catalog. This one had no columns, so each
advance still named the table, and the site refused it.

**Fix:** A subscription also ends when its table is no longer current. `TableReplica.retainColumns` has the same test,
but a replica without logged columns is never kept.

**What failed on the way:** nothing.

**Cost:** none.

**Test:** `RenamedTableTest.subscriptionWithoutColumnsEndsWithItsTable`.

The reproduction drops a table or column, which now needs `--allow-drop`. It passes in a copy that adds this option, with the same trigger and expected values.
