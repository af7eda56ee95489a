# A site's byte totals fell without a notice

**Found by:** testing of the console.

**Symptom:** After a hub's restart and a change of the leader, a site's 633 kB became 5.6 kB.

**Cause:** The totals are the hubs' counters, which start with their processes. Only the old leader remembered the
earlier counts.

**Fix:** The status has `bytes_counted_since_ms`, the time from which the totals miss no byte, and the Sites page shows
it.

**What failed on the way:** nothing.

**Cost:** The totals still restart. A site's own ledger has its lifetime counts.

**Test:** `TrafficMonitorTest.totalsAreCompleteSinceTheLastStartOfAHubBeforeThisTerm`.
