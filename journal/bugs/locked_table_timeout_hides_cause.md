# A query of a suspended table timed out without its cause

**Found by:** a try of [suspended tables](../suspended-tables.md).

**Symptom:** The query failed with 57014, and called the connected site unreachable. `carpool status` exited with 0, and each stale query first waited 20 s, however old the lock was.

**Cause:** The site reported a suspension only as a warning, so the leader knew of no stall.

**Fix:** The site reports a partial stall. The status, the metric and the errors of queries that failed at that site treat it as a stall, and its age counts towards the 20 s. It is no outage, so `exclude` keeps the site for queries of its other tables.

**What failed on the way:** Nothing.

**Cost:** A field in the source's health.

**Test:** `SiteExclusionTest.partialStallConcernsOnlyTheQueriesThatFailAtItsSite` covers the leader, and fails if a partial stall counts as an outage. The reproduction script passes.
