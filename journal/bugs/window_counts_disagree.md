# A window's header and tables had different counts

**Found by:** testing of the console.

**Symptom:** The header had 129 transfers and 285 queries, and the tables had 173 and 284.

**Cause:** The header counted only the transfers that cross site links. The plan omitted the queries that took an
earlier window's answer.

**Fix:** The header has both counts of transfers. The plan has `reused_query_ids`, which the console lists with the
other queries.

**What failed on the way:** nothing.

**Cost:** none.

**Test:** `SchedulerReporterTest.windowListsTheQueriesThatReusedAnAnswer`.
