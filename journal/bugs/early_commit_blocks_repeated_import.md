# The steps to import again described a refusal as success

**Found by:** testing of the site fixes.

**Symptom:** A site committed or restarted between steps 2 and 3 of "Import again". The recovery got 409, which the manual explained as an import that was already complete. An added column lacked the file's values.

**Cause:** The manual omitted the limit of [repeated_import_ignores_added_column](repeated_import_ignores_added_column.md).

**Fix:** The steps keep the writers stopped, and start again at step 2 in that case. The refusal stays, since it protects the acknowledged commit.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** None is new. `StoreSchemaChangeTest.refusesARecoveryOnceARepeatedImportHasACommit` shows the refusal.
