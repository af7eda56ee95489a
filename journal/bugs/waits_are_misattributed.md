# A wait for the hubs was recorded as a transfer

**Found by:** a run of outside workloads at 640 sites

**Symptom:** A query with 86 bytes on site links and 74 ms of site CPU time had a `transfer_ms` of 23,645.

**Cause:** The leader recorded the merge hub's whole wait for its inputs as a transfer, if one byte had crossed a site link for any of the query's shared aggregates.
That wait includes the scans of all hubs, and their queues. A wait for a site that only closed a version was recorded as execution.

**Fix:** A hub adds up, for each site, the time during which it has an unanswered request. A read that must wait for a site's input takes the growth of that total, and
the query's `transfer_ms` is the largest growth at any site. The rest is `execution_ms`.

Background copies of columns do not count, since they last for minutes. Another query's request at the same site counts while the read waits, so a cold burst can still overstate the figure.

**What failed on the way:** Reading a running query's waits, as the log of unfinished queries does, fixed the time so far as execution. A wait of 12 s for a paused site was recorded so. A read now changes nothing.
On a real cluster, a site that was paused for 2 s gave a `transfer_ms` of 1,904 and an `execution_ms` of 84.

**Cost:** One map look-up and one clock reading for each site of a read, and one number in each partial result between hubs.

**Test:** `WaitAttributionTest`, `SiteWaitTest` and `HubExecutorTest.reportsTheLongestWaitForASiteOfAnyHub`.
