# Two offline sites have one aggregate at different versions

**Found by:** a tester's lead, confirmed with a unit test.

**Symptom:** A `max` was read at two sites, and then six more times at one of them, while both committed. With both offline, the hub had no version for the first query, which therefore fails with 08006.

**Cause:** [Pins](offline_site_fails_query_with_two_fragments.md) give the aggregates of one site a common version. They do not span sites.

**Fix:** None, so the bug is open.

**What failed on the way:** Pinning each read of several sites was considered, and not built. Each aggregate would write and copy a description for each site and version, even if nothing changed.

**Cost:** None.

**Test:** `OfflineReadTest.twoOfflineSitesKeepACommonVersion` is expected to fail.
