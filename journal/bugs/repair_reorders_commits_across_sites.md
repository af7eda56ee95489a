# A merge moves commits behind later commits of other sites

**Found by:** testing of clients.

**Symptom:** After a store created a partition, or an index on a partitioned table, an answer had about 100 deliveries of
another site without their earlier shipments. Both databases had the same clock.

**Cause:** A repair merges all transactions since the last catalog read, and gives them the version of the last one. The
version that the hub was closing lay inside that interval. The index was a regression of
[transient_partition_is_missed](transient_partition_is_missed.md), which merges after any DDL on a partitioned table.

**Fix:** Sites and hubs store [the interval of each merge](../merge-intervals.md), and refuse the versions inside one. The query moves
to the interval's end, or to its start while a site is offline. A fixed snapshot fails with 72000.

**What failed on the way:** The first fix was a flag that some merge followed the version. It was not stored, omitted the merges for generated columns,
and only made a query run again twice. Refusing on that flag failed an exact transaction, because a store created a partition 12 s after its snapshot.

**Cost:** One more attempt for each merge that a query meets.

**Test:** `SourceVersionsTest.onlyTheVersionsInsideARepairAreUnreadableAlsoAfterARestart`, `MergeReportTest`, `MergedVersionTest`, `MergeRetryTest` and
`PostgresSourceIT.snapshotsStayOrderedWhileAllStoresCreatePartitions`.
