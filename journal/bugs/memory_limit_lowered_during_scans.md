# A site lowered its memory limit to 32 MiB while statements ran

**Found by:** a review of the storage code, and confirmed with a unit test.

**Symptom:** None was seen on a cluster. A statement that allocated at that moment could fail with 53200. A hub drops a table's changed columns if the site fails to send their changes.

**Cause:** A site returns DuckDB's cache to the operating system by lowering `memory_limit` briefly. It also did that after it had loaded an added table or column, when queries on other tables run.

**Fix:** `Database.releaseCachedMemory` does nothing while a connection is in use, and new statements wait for it.

**What failed on the way:** Nothing.

**Cost:** A busy site keeps the cache of such a load, within its memory limit.

**Test:** `StatementLimitsTest.memoryLimitIsNotLoweredDuringAStatement`.
