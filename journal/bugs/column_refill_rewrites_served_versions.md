# A refilled column changed versions that were already served

**Found by:** testing of the sources.

**Symptom:** `sum(discount)` was 0 at a version, and 10 at the same version after the store had added the column with another default. A dropped and declared column became NULL in the past.

**Cause:** A refill writes in place, and the column became readable from the last commit on. At an idle store, that commit lies below every version that was closed since.

**Fix:** A column becomes readable from a commit that lies above every closed version and after the read of the catalog that showed the DDL. The site adds an empty commit if it has no such one. A default that replaces other values waits for the stream's first heartbeat, since the stream may still have commits from before the drop.

**What failed on the way:** Nothing was built and discarded. An empty commit at the start of a session would have raised the versions of all commits that the site had yet to apply.

**Cost:** The earlier versions of such a column fail with 72000. An added column with a default is readable one heartbeat later.

**Test:** `ColumnBackfillTest.refusesTheVersionsAtWhichItServedAnotherDefault`, `refusesTheVersionsOfAnEarlierDefault` and `refusesTheVersionsAtWhichTheStoreHadADroppedColumn` fail without the fix.
