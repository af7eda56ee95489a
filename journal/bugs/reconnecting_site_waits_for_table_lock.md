# A site that reconnects waits for a locked table with a generated column

**Found by:** the project's own records.

**Symptom:** A store's transaction holds an exclusive lock on a table with a declared generated column. A site that starts or reconnects meanwhile confirms no version of any table until the lock is released. Its queries wait or become stale.

**Cause:** `pg_get_expr` locks its table. The fix of [locked_unrelated_table_stalls_site](locked_unrelated_table_stalls_site.md) reuses the expressions of the running session, and a new session has none.

**Fix:** The first read of the catalog has a lock timeout, after which the site [follows without that table](../suspended-tables.md). So it does when the lookup of a generated value is blocked.

**What failed on the way:** Storing the expressions with the position was considered. The lookups would still have waited for the lock.

**Cost:** That of a suspension.

**Test:** `SourceLocksTest.reconnectsWhileATableWithAGeneratedColumnIsLocked` was expected to fail, and passes. `TableSuspensionTest.followsOtherTablesWhileTheLookupOfAGeneratedValueIsBlocked` fails without the fix.
