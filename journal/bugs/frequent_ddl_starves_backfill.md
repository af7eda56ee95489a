# Frequent DDL kept an added column from ever being read

**Found by:** testing of the PostgreSQL source.

**Symptom:** If any followed table was truncated more often than a large table takes to read, queries on a column that was added to the large one waited for ever.

**Cause:** DDL ends the site's session, and each session began the backfill again.

**Fix:** The backfill reads 4,096 blocks in each snapshot, and the next session continues at the first unread block. It starts again only if the table itself was rewritten or its columns changed, or after a restart of the site.

**What failed on the way:** The first fix caused [skewed_partitions_slow_backfill](skewed_partitions_slow_backfill.md) and [ddl_during_backfill_stalls_site](ddl_during_backfill_stalls_site.md).

**Cost:** Two heartbeats and a catalog read for each 32 MiB.

**Test:** `ColumnBackfillTest.resumesAfterEachTruncationOfAnotherTable` and `readsNoMorePassesForEmptyPartitions` fail without their fixes. `HeartbeatsTest` covers the wait.
