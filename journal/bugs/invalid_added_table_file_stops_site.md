# An added table's invalid file stops its site

**Found by:** testing of earlier fixes

**Symptom:** The site refused the catalog, so queries on its other tables failed. After a restart it exited.

**Cause:** The import was part of the migration.

**Fix:** It is a later transaction. If it fails, only that table is refused, and the site warns. Each start and each
schema change tries again.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `StoreSchemaChangeTest.importsAnAddedTableButNotOneThatIsAddedAgain`, which had expected the whole change to
fail.
