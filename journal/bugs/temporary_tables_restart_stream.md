# A job with many temporary tables kept restarting the stream

**Found by:** the source tester. It was a regression of [transient_partition_is_missed](transient_partition_is_missed.md).

**Symptom:** While a store created temporary tables, its site with a partitioned table reconnected 20 times in 30 s, and a commit took up to 6 s to appear.

**Cause:** Much DDL makes PostgreSQL invalidate all prepared statements. The site took that for DDL on a partition.

**Fix:** A second prepared statement, which names no table, reveals such a reset. Only the statistics of `pg_inherits` count then.

**What failed on the way:** Nothing.

**Cost:** During a reset, a partition that comes and goes is only found through those statistics.

**Test:** `SourcePartitionsTest.keepsEachVersionWhenUnrelatedDdlInvalidatesAllStatements`. On a cluster, the same job now causes no reconnect.
