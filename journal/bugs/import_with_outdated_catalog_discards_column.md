# A first import under an outdated schema discards a column

**Found by:** testing of operations

**Symptom:** A new store's export had a column that was added after its `node.json` was written. Its rows got the
default instead.

**Cause:** The site imported before it reached a hub, ignored the field, and then migrated.

**Fix:** A first import that is still provisional is repeated under the newer catalog. If its files have been removed or
shortened meanwhile, the site keeps its rows and migrates them. A site whose import a hub or its marker already knows
migrates too, so that it has the same rows as before.

**What failed on the way:** Nothing.

**Cost:** Such a site imports twice.

**Test:** `StoreSchemaChangeTest.firstImportIsRepeatedUnderANewerCatalogWhileItsFilesExist`.
