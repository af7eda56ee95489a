# A merge moves commits behind later commits of other sites

**Found by:** the clients tester.

**Symptom:** After a store created a partition, or an index on a partitioned table, an answer had about 100 deliveries of
another site without their earlier shipments. Both databases had the same clock.

**Cause:** A repair merges all transactions since the last catalog read, and gives them the version of the last one. The
version that the hub was closing lay inside that interval. The index was a regression of
[transient_partition_is_missed](transient_partition_is_missed.md), which merges after any DDL on a partitioned table.

**Fix:** A site reports that a closed version precedes its latest merge, and the query runs again at a version that has it.

It stays open for a query that cannot move: one in a transaction with a fixed snapshot, one at an older version because a
site is offline, and one that has already run three times. Merges that only wait for a generated column's value are not
reported either. `carpool.min_version` keeps the order in all these cases.

**What failed on the way:** Refusing those queries with 72000 was implemented and undone. The test of the open case passed,
but on a cluster an exact repeatable-read transaction failed, because a store created a partition 12 s after its snapshot. The
flag only says that some merge follows the version, so DDL at any store could fail any older snapshot.

A narrower refusal is left to try. The site would store the interval of each merge, and flag only the versions inside one. Hubs
would keep that flag with their retained data. Both need a change of a stored format.

**Cost:** A query whose version precedes a merge, or a transaction of over 8 MiB, at one of its sites runs up to three times.
The reports of sites and hubs have one more flag.

**Test:** `SourceVersionsTest.reportsThatAVersionPrecedesAMerge` and `HubExecutorTest.anAnswerThatPrecedesAMergeIsOutdated`.
`HubExecutorTest.aFixedVersionThatPrecedesAMergeIsNotRead` is expected to fail.
