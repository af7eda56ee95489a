# Finished queries exhausted the coordinators' heaps

**Found by:** testing of the guards.

**Symptom:** About 1,350 queries with 1,664 distinct columns ended coordinators with `OutOfMemoryError`.

**Cause:** Retained outcomes were limited by count alone.

**Fix:** `OutcomeMemory` counts the bytes of column lists and error messages. Large new column lists get 429 above an eighth of the heap, and all queries above a quarter.

**What failed on the way:** nothing.

**Cost:** Some submissions get 429, and a large list that passed admission can still fail with 53000.

**Test:** `CoordinatorFailureTest.largeColumnListsAreRefusedWhileOrdinaryQueriesGoOn`.
