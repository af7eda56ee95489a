# DDL during a backfill stalled the site

**Found by:** testing of the sources. It was a regression of [frequent_ddl_starves_backfill](frequent_ddl_starves_backfill.md).

**Symptom:** While an added column was read, a `TRUNCATE` of another table delayed the site's commits by 11 s.

**Cause:** The DDL ended the session while the backfill waited for a heartbeat. The next session began only after that wait's timeout of 10 s.

**Fix:** The wait ends with the session.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `HeartbeatsTest.cancelledWaitEndsAtTheNextRequest`. On a cluster, the longest delay fell from 10.9 s to 0.4 s.
