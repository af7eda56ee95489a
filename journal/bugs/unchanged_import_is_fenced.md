# An upgraded site was fenced when it imported its unchanged file again

**Found by:** testing of operations.

**Symptom:** A default changed after the upgrade, and the site then lost its data directory. Its new import had other rows.

**Cause:** The catalog of an earlier release's import was not recorded, so the import was repeated with the newest defaults.

**Fix:** This is now the documented behaviour. [Only a first import is automatic](../site-recovery.md), and a recovery uses the current defaults.

**What failed on the way:** Recording the catalog of the first import did not cover a default that changed before the upgrade.

**Cost:** none.

**Test:** `RecoveryImportTest.siteWithoutCommitsDoesNotImportAgainByItself`.
