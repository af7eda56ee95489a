# An offline recovery ignores a column that the site does not know yet

**Found by:** the operator tester.

**Symptom:** A column was added while a site was down with a lost disk. Before it reached a hub, the site was recovered from an export with that column. Answers then had NULL or the default instead of the file's values.

**Cause:** A recovery imports under the last catalog that the site knows, and ignores other fields. Only a first import is [repeated under a newer catalog](import_with_outdated_catalog_discards_column.md).

**Fix:** None; it stays open. The file keeps the values, and another import loads them.

**What failed on the way:** Nothing was tried. Two fixes are left. Refusing the recovery until a hub has sent the catalog would keep an offline store from selling. Repeating the import at the first handshake needs a stored flag, and does not cover a site that has committed since.

**Cost:** None.

**Test:** `StoreSchemaChangeTest.offlineRecoveryKeepsAColumnThatTheSiteLearnsOfLater` is expected to fail.
