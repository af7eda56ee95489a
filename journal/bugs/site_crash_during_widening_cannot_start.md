# A site that crashes during a widening never starts again

**Found by:** testing of operations

**Symptom:** Every start failed with "Failure while replaying WAL file".

**Cause:** The logged `ALTER TABLE` called a function, which DuckDB cannot look up while it opens its first database.

**Fix:** If the open fails, the site attaches the file to an in-memory database, where the replay works, and checkpoints
it. That also starts the sites that are already affected. The migration calls the function only for a decimal without
integer digits.

**What failed on the way:** Nothing.

**Cost:** A site checkpoints at each start.

**Test:** `DatabaseRecoveryTest.replaysLoggedDdlThatCallsAFunction`.
