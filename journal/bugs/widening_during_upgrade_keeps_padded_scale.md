# A widening during an upgrade kept a padded scale

**Found by:** testing of upgrades.

**Symptom:** `numeric(10,2)` was widened to `numeric` while a PostgreSQL site still ran commit 4b4bc3cf. After its upgrade it answered `1.50`, where the store has `1.5`.

**Cause:** That release's fingerprint does not say whether the site had rescaled a column. The missing field read as false, and the site altered its table before a session had stored a new fingerprint.

**Fix:** A missing field means unknown. A widened column of plain `numeric` then gets a repair, which also corrects the columns that the earlier release widened itself.

**What failed on the way:** Nothing.

**Cost:** One read of each table with such a column, after the upgrade.

**Test:** `SourceMaintenanceTest.readsAWidenedNumberAgainIfAnEarlierReleaseStoredIt` fails without the fix.
