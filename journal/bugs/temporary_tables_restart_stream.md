# A job with many temporary tables kept restarting the stream

**Found by:** testing of the sources. It was a regression of [transient_partition_is_missed](transient_partition_is_missed.md).

**Symptom:** While a store created temporary tables, its site with a partitioned table reconnected 20 times in 30 s, and a commit took up to 6 s to appear.

**Cause:** Much DDL makes PostgreSQL invalidate all prepared statements. The site took that for DDL on a partition.

**Fix:** `CommitGate` merges the transactions before an invalidation, and the stream continues.

**What failed on the way:** A second prepared statement, which named no table, revealed such a reset, and the site then relied on the statistics of `pg_inherits`. Those are late, so temporary tables could hide a partition that came and went.

**Cost:** Each invalidation makes the versions since the previous heartbeat [unreadable](../merge-intervals.md).

**Test:** `SourcePartitionsTest.advancesWithoutReconnectingWhileEveryCatalogReadInvalidatesAllStatements`, and the second case of `noVersionLacksAPartitionThatCameAndWentBetweenCatalogReads`.
