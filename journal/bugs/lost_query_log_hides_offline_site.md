# A lost query log hides an offline PostgreSQL site

**Found by:** the order tester.

**Symptom:** One of two PostgreSQL sites was offline, and the only coordinator lost its disk. After the recovery, every query on that site failed with 08006. Commit 77df4f52 answered them from retained data.

**Cause:** The [copy barriers](../copy-barriers.md) are only in the query log. The hubs report every copy again, and each gets a new barrier above the offline site's retained versions.

**Fix:** None, so the bug is open. The hubs would have to store the barriers and gaps. That would also cover a hub that has restarted as well: it no longer knows the offline site's copy, which then has no barrier until the site returns. That case was read in the code, and not run.

**What failed on the way:** Admitting a copy that was admitted before, without a barrier, was considered. A retained version may lie in a gap that the log has lost.

**Cost:** None.

**Test:** `CopyBarriersTest.offlineSiteIsServedAfterTheQueryLogHasLostItsBarrier` is expected to fail.
