# Two offline sites have one aggregate at different versions

**Found by:** an observation in testing, confirmed with a unit test.

**Symptom:** A `max` was read at two sites, and then six more times at one of them, while both committed. With both offline, the hub had no version for the first query, which therefore fails with 08006.

**Cause:** [Pins](offline_site_fails_query_with_two_fragments.md) give the aggregates of one site a common version. They do not span sites.

**Fix:** An aggregate that is read at several sites is a group by itself, and is pinned at each of them. [Long outages](../offline-sites.md#long-and-overlapping-outages) need more.

**What failed on the way:** Pinning each such read was first rejected, since each aggregate would write and copy a description for each site and version. These pins now stay on the heap until the aggregate has other rows.

**Cost:** A standby, or a restarted hub, lacks those pins until the query has run there once.

**Test:** `OfflineReadTest.twoOfflineSitesKeepACommonVersion` and `LongOutageTest`.
