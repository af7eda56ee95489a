# A site that misses two widenings has another scale

**Found by:** testing of operations

**Symptom:** After `integer` became `numeric(12,2)` and then `numeric`, an offline site had 5 where the others had 5.00.

**Cause:** It cast from the first type straight to the last.

**Fix:** The migration casts through each type that the column has had.

**What failed on the way:** Nothing.

**Cost:** None. Values that were stored before the upgrade stay as they are.

**Test:** `StoreSchemaChangeTest.offlineStoreAppliesEachWideningThatItMissed`.
