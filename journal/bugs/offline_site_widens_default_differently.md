# An offline site widens a default differently

**Found by:** testing of operations

**Symptom:** A site that missed an addition and a widening had 0.1 and 0, where the others had 0.10000000149011612 and
0.00.

**Cause:** It parsed the initial value with the column's latest type. It also skipped the steps of a repeated widening.

**Fix:** The migration adds a column with its first type, and converts through each later one.

**What failed on the way:** Nothing.

**Cost:** None. Values that were stored before the upgrade stay as they are.

**Test:** `StoreSchemaChangeTest.offlineStoreAppliesEachWideningThatItMissed`.
