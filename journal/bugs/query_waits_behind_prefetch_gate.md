# Queries waited for a background copy that they themselves held back

**Found by:** a review of the design.

**Symptom:** A burst on a prefetched aggregate took 53 s instead of 3 s.

**Cause:** The prefetch chose to copy columns, without query ids, so the copy waited in `BackgroundGate` for the end of the burst. The queries joined the prefetch's update, which did not tell the copy.

**Fix:** An update passes the ids of its first queries to its transfers, which then pass the gate. Every background transfer that a query awaits is sent with that query's ids, and so with its priority at the site.

**What failed on the way:** nothing. The one transfer that has been sent already, of about 2 MiB, keeps its background priority at the site.

**Cost:** none.

**Test:** `PrefetchTest.aQueryThatJoinsAPrefetchOfColumnsPassesTheGateWithItsOwnPriority`.
