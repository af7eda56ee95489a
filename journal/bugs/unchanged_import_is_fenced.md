# An upgraded site was fenced when it imported its unchanged file again

**Found by:** the operator tester.

**Symptom:** A default changed after the upgrade, and the site then lost its data directory. Its new import had other rows.

**Cause:** The catalog of an earlier release's import was not recorded, so the import was repeated with the newest defaults.

**Fix:** The first start after the upgrade records the store's catalog in its place.

**What failed on the way:** nothing. A default that changed before the upgrade is recorded nowhere, so that import is still fenced until an operator recovers it.

**Cost:** none.

**Test:** `StoreSchemaChangeTest.repeatsAnImportOfAnEarlierReleaseWithItsDefaults`, which fails without the fix. `repeatsAnImportWhoseDefaultChangedBeforeTheUpgrade` shows the open case, and is expected to fail.
