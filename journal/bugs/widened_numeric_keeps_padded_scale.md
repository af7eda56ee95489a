# Widening to numeric kept a padded scale

**Found by:** testing of the connectors.

**Symptom:** A store's plain `numeric` was declared `numeric(10,2)`, and then `numeric`. Old rows stayed `1.50`, where the store has `1.5`.

**Cause:** The site converted its stored values, and nothing made it read them again.

**Fix:** The fingerprint records whether the site stores a column with another scale than its source. Widening such a column to `numeric` repairs the table.

**What failed on the way:** Nothing.

**Cost:** That repair. [widening_during_upgrade_keeps_padded_scale](widening_during_upgrade_keeps_padded_scale.md) covers the rows of an earlier release.

**Test:** `SourceMaintenanceTest.readsRescaledNumbersAgainOnceTheirScaleIsVariable` fails without the fix.
