# A query whose outcome the log could not hold stayed running

**Found by:** testing of the core.

**Symptom:** A query with 100 enum columns was still `running` at twice its timeout.

**Cause:** The leader retried every failed append, also one that was too large or could not be encoded.

**Fix:** Only an unavailable log is retried. Any other error becomes the outcome.

**What failed on the way:** nothing.

**Cost:** Such a query fails with 54000.

**Test:** `CoordinatorFailureTest.outcomeThatTheLogCannotHoldFailsItsQuery`.
