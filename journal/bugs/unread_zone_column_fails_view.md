# A refused time zone fails queries that do not read its column

**Found by:** testing of the last fixes of the SQL fixes.

**Symptom:** An earlier release stored a view with `AT TIME ZONE '+0100'`. After the upgrade, queries on its other columns got 0A000 too. In one run, a column was then widened, after which `CREATE OR REPLACE` got 42P16 and the view had to be dropped.

**Cause:** The fix of [zone_offset_without_colon_differs](zone_offset_without_colon_differs.md) refused the zone while it bound the view, before unused columns were removed.

**Fix:** The function itself refuses the zone, so a call fails only if it is reached.

**What failed on the way:** Nothing was tried.

**Cost:** None.

**Test:** `BoundaryAgreementTest.unreadColumnMayHaveAZoneWithoutAColon`.
