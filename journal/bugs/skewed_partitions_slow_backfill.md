# Empty partitions slowed a backfill

**Found by:** testing of the sources. It was a regression of [frequent_ddl_starves_backfill](frequent_ddl_starves_backfill.md).

**Symptom:** A column that was added to a table with 12,000 rows in one partition, and 365 empty partitions, was read in 1,000 passes.

**Cause:** Each pass divided its 4,096 blocks among all partitions, and costs two heartbeats and a catalog read.

**Fix:** Only the partitions that reach a pass's first block count.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `ColumnBackfillTest.readsNoMorePassesForEmptyPartitions`. On a cluster, that table now takes three passes.
