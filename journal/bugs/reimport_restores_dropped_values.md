# An automatic import restores dropped values

**Found by:** testing of operations

**Symptom:** After a lost disk, a site served the old values of a column and a table that had been dropped and added
again.

**Cause:** It read its old files with the current schema.

**Fix:** [Only a first import is automatic](../site-recovery.md). The reproduction script now recovers from an export of the current rows.

**What failed on the way:** The first fix repeated the import under its original catalog, which needed a record beside the marker.

**Cost:** A site without commits needs a recovery request after a lost disk.

**Test:** `RecoveryImportTest.siteWithoutCommitsDoesNotImportAgainByItself`.
