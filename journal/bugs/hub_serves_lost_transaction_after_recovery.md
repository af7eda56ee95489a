# Hubs answered with a transaction that a recovery had lost

**Found by:** testing of operations.

**Symptom:** A site was recovered from an old backup, connected and went offline. Answers still had its lost
transaction.

**Cause:** A hub discarded a site's retained data only when a transfer revealed the new incarnation. The leader also
reused results until the next version.

**Fix:** Every read of retained or reference data first compares its incarnation with the site's high-water mark.
Heartbeats report recoveries, upon which the leader moves to a new version.

**What failed on the way:** nothing.

**Cost:** Queries on a recovered site wait for it if it goes offline before its first transfer.

**Test:** `StoreFallbackTest.dataOfAReplacedIncarnationDoesNotServeItsOfflineSite`,
`ReferenceStoreTest.aCopyOfAnEarlierIncarnationDoesNotServeAnOfflineSite` and
`NodeFaultTest.noResultIsReusedAfterASitesRecovery`.
