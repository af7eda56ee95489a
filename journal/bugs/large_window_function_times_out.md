# A window function over 20 million rows is not refused

**Found by:** `query_limits.py`.

**Symptom:** `rank()` over all sales ran into its timeout on an overloaded machine.

**Cause:** The query exceeds no limit. On 21.8 million rows at five sites, its estimate is 322 MiB, against `hub.max_fragment_mib=512` for each of two hubs, and it transfers 40 MB. On 8 shared cores with heaps of 2 GiB, it returned its row after 67 s. The estimates and `TransferLimit` are those of commit 9749675, which compiles the query to the same fragment.

**Fix:** The product is unchanged: a query within the limits runs until its answer or its timeout. The guarantees had said that every oversized query fails before its rows cross a link, which holds only where its size is known beforehand.

**What failed on the way:** A limit on rows would refuse a query that is answered today.

**Cost:** None.

**Test:** `ReductionTest.reducesTheTransferForAFilterOnRank` is expected to fail: a filter on the rank reduces no transfer, so the hubs receive and rank every row. `WindowSchedulerTest` covers the refusals.
