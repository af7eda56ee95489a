# An offline recovery ignores a column that the site does not know yet

**Found by:** testing of operations.

**Symptom:** A column was added while a site was down with a lost disk. Before it reached a hub, the site was recovered from an export with that column. Answers then had NULL or the default instead of the file's values.

**Cause:** A recovery imports under the last catalog that the site knows, and ignores other fields. Only a first import is [repeated under a newer catalog](import_with_outdated_catalog_discards_column.md).

**Fix:** A recovery refuses a field that belongs to no current column, unless `ignored_fields` lists it. A site that later learns of a table which it had served before is fenced.

**What failed on the way:** Waiting for a hub would keep an offline store from selling. Repeating the import at the first handshake does not cover a site that has committed since.

**Cost:** A recovery from files with extra fields must list them.

**Test:** `RecoveryImportTest.offlineRecoveryRefusesAFieldThatTheSiteLearnsOfLater` and `recoveryUnderAnOutdatedSchemaDoesNotEmptyATableThatTheSiteHasServed`.
