# Two retained aggregates have no common version while a site is offline

**Found by:** testing of the core.

**Symptom:** A query with two aggregates was answered. One of them was then read at six later versions, and the site went offline. Each aggregate alone was answered, but the query failed with 08006.

**Cause:** A hub kept four revisions of an aggregate, and only the newest on disk and at the standby. The change log restores only sums and counts. Cells that a query had read unchanged from an earlier revision also lost that version at the next change. Two date ranges of one aggregate had the same problem.

**Fix:** The hub finds the aggregates that one query reads, also in several stages, and pins their cells at its version (`ReadGroups`, `PinnedRevisions`). The next complete read of that group releases them. Pins are saved, and copied to the standby. An additive aggregate also keeps its first revision.

**What failed on the way:** Keeping every revision at which another aggregate ends was rejected, since almost every version is the last of some aggregate that was read once. A first version pinned each aggregate as it was read. It passed its tests and failed on a cluster: during the outage, an attempt read one aggregate at a later version, and so released the common one.

**Cost:** An aggregate has up to 16 more revisions, and each pin writes a small description. If it is pinned at more versions, by different queries, the oldest is dropped like evicted data.

**Test:** In `OfflineReadTest`, `maximumStaysReadableAtTheVersionOfAnotherAggregate`, `aggregatesOfOneQueryKeepTheirVersionOnDiskAndAtTheStandby`, `attemptThatReadsOnlyOneAggregateKeepsTheCommonVersion`, `unchangedAggregateKeepsTheVersionOfItsLastQuery` and `partitionsOfOneAggregateKeepACommonVersion`.
