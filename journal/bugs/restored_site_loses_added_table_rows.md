# A restored site is healthy without an added table's rows

**Found by:** testing of operations

**Symptom:** On a backup from before the table, whose file had since been deleted, the site served it as empty, while
its hub still counted the rows.

**Cause:** The import of an added table is no commit, so neither the marker nor a hub recorded it.

**Fix:** The summary of imported rows covers added tables, and a site that imports other rows into one is fenced.

**What failed on the way:** Nothing.

**Cost:** One scan of the added table.

**Test:** `StoreSchemaChangeTest.fencesABackupThatCannotImportAnAddedTableAgain`.
