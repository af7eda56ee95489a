# One truncated history file failed every search of its hour

**Found by:** testing of durability.

**Symptom:** `/v1/history` and `/v1/audit` got 500.

**Cause:** One file's error ended the search.

**Fix:** The search logs the file, and goes on with the next.

**What failed on the way:** nothing.

**Cost:** None.

**Test:** `RecordFilesTest.damagedFileDoesNotHideTheOthers`.
