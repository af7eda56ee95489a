# A site that goes offline right after the upgrade is not served

**Found by:** testing of the upgrade's repair.

**Symptom:** A site with expired history was upgraded, and went offline 20 s later. A query that had been retained before failed with 08006.

**Cause:** The repair of [upgrade_keeps_doubled_sums_of_shrunk_table](upgrade_keeps_doubled_sums_of_shrunk_table.md) discards its data at the hubs, and only a query fetches it again.

**Fix:** None. It is the cost of that repair, and the changelog states it.

**What failed on the way:** Nothing was tried.

**Cost:** None.

**Test:** `OfflineReadTest.newIncarnationIsRetainedWithoutAQuery` is expected to fail. Its control, which repeats the query, passes.
