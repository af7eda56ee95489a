# Frequent DDL kept an added column from ever being read

**Found by:** the connector tester, as a lead.

**Symptom:** If any followed table was truncated more often than a large table takes to read, queries on a column that was added to the large one waited for ever.

**Cause:** DDL ends the site's session, and each session began the backfill again.

**Fix:** The backfill reads 4,096 blocks in each snapshot, and the next session continues at the first unread block. It starts again only if the table itself was rewritten or its columns changed, or after a restart of the site.

**What failed on the way:** Dividing the blocks among all partitions gave one large partition among 365 empty ones a thousand passes, as the source tester found. Only the partitions that reach a pass count now. With so many heartbeats, the backfill was also usually waiting for one when DDL ended its session, which delayed the next session by 10 s. That wait now ends with the session.

**Cost:** Two heartbeats and a catalog read for each 32 MiB.

**Test:** `ColumnBackfillTest.resumesAfterEachTruncationOfAnotherTable` and `readsNoMorePassesForEmptyPartitions` fail without their fixes. `HeartbeatsTest` covers the wait.
