# A site that reconnects waits for a locked table with a generated column

**Found by:** the project's own records.

**Symptom:** A store's transaction holds an exclusive lock on a table with a declared generated column. A site that starts or reconnects meanwhile confirms no version of any table until the lock is released. Its queries wait or become stale.

**Cause:** `pg_get_expr` locks its table. The fix of [locked_unrelated_table_stalls_site](locked_unrelated_table_stalls_site.md) reuses the expressions of the running session, and a new session has none.

**Fix:** None; it stays open. The previous session's expressions could serve a reconnect, if a changed fingerprint made the site read them again. A restart would need them in the stored position, which has only their hash.

**What failed on the way:** Nothing was tried. An outdated expression in a repair or a new stream would give wrong values, which is worse than this stall.

**Cost:** None.

**Test:** `SourceLocksTest.reconnectsWhileATableWithAGeneratedColumnIsLocked` is expected to fail. It passes if the column is not generated.
