# The test of a catalog query's size limit raced its timeout

**Found by:** CI.

**Symptom:** `CatalogDatabaseTest.largeFunctionResultsAreRefused` got 57014 instead of 54000 on a busy machine.

**Cause:** Without the optimizing compiler, its query needs about 7 s to reach the size limit. A catalog query is
cancelled after 10 s. Either error is a correct refusal, but only the first shows the size limit.

**Fix:** The test gives `CatalogDatabase` a timeout of 10 minutes. Its queries and expected errors are unchanged.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** That test, and `CatalogDatabaseTest.endlessQueryIsCancelledAtTheTimeout` for the timeout.
