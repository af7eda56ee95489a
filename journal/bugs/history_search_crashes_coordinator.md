# A history search exhausted the heap

**Found by:** testing of the guards.

**Symptom:** `limit=10000` over long queries ended the coordinator.

**Cause:** Searches were bounded by count, and any number of merges could run.

**Fix:** `NewestRecords` also bounds bytes, and refuses with 54000 if the requested records do not fit. Large searches merge one at a time.

**What failed on the way:** nothing.

**Cost:** A large search must be paged.

**Test:** `RecordFilesTest.searchIsRefusedOnlyIfItsOwnRecordsExceedTheBytes`.
