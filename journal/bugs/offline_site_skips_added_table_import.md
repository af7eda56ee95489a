# An offline site skips the import of an added table

**Found by:** testing of operations

**Symptom:** If a later change widened the table's key, the site never read its file, and answers lacked the rows.

**Cause:** Any table with a suffix in its internal name counted as added again.

**Fix:** The catalog's dropped tables decide that. The file is read with the table's first columns, and then migrated.
Only if that fails is it read with the current ones.

**What failed on the way:** Nothing.

**Cost:** None. A table that was skipped before the upgrade stays empty.

**Test:** `StoreSchemaChangeTest.offlineStoreImportsAnAddedTableWithItsFirstColumns`.
