# A reloaded table was counted twice

**Found by:** the connector tester, who also reduced it to DuckDB alone.

**Symptom:** After a followed table of 300,000 rows was truncated and loaded a second time, a repeated `count(*)` gave
600,000, marked fresh. Commit 9749675 has the bug.

**Cause:** In DuckDB 1.5.6 with several threads, an `INSERT ... SELECT` of no rows leaves an empty row group in its
transaction. If another `INSERT` of that transaction adds 122,880 rows or more to the table, both are committed as they
are. A parallel scan ends at the empty row group, so it misses all later rows until a checkpoint or a restart. The store
runs several such statements for each batch. The reload hid rows of the history; a batch of only deletes before a large
one hid live rows, also in a table without a key.

**Fix:** `RowInserts` runs an `INSERT` only if its query has a row. Every writer of the live and history tables uses it.
Pre-aggregates and reference copies run one `INSERT` for a table in a transaction, which DuckDB discards if it is empty.

**What failed on the way:** `ORDER BY` does not avoid it. `RETURNING` does, but was not used: it buffers a value for each
row. The upgrade does not repair what the bug left behind. Nothing records which tables had such a transaction, and
discarding everything would copy every site again. The changelog has the manual step.

**Cost:** Each query that has rows also runs until its first one. That was not measured by itself.

**Test:** `TableReloadTest`. All four cases fail without the fix.
