# A stored time default stopped a site after the upgrade

**Found by:** testing of the site fixes.

**Symptom:** A column with `DEFAULT '2026-03-08 10:30 PM-08'` was added while a site was stopped. After an upgrade, that site exited with 22007 at each start.

**Cause:** The catalog holds a default as it was written, and the fix of [stored_time_differs_from_postgres](stored_time_differs_from_postgres.md) refused that spelling. No release had the bug.

**Fix:** That fix was undone. A site that cannot start is worse than a rare spelling that is read as its writer most likely meant it.

**What failed on the way:** Nothing.

**Cost:** The earlier bug was open again, until stored defaults got [their own reader](../literals-and-zones.md#stored-text).

**Test:** `StoreSchemaChangeTest.addsAColumnWhoseStoredDefaultHasAnOffsetAfterItsMeridiem` fails with the undone fix.
