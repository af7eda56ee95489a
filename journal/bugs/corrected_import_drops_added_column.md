# The import of an added table ignored later columns

**Found by:** testing of the sources.

**Symptom:** A corrected file had a column that was added after its table. The rows got the default instead.

**Cause:** The site first read the file with the table's first columns, to end like a site that had followed each change, and took the new column for an extra field.

**Fix:** It uses the current columns if the file was refused before, or if its header names a column that the table did not have at first.

**What failed on the way:** Nothing.

**Cost:** A site that was offline takes a later column's values from its file, where a site that had imported the same file earlier has the default.

**Test:** `StoreSchemaChangeTest.importsTheFieldOfAColumnThatWasAddedAfterItsTable` and `readsACorrectedFileWithTheCurrentColumns` fail without the fix.
