# Changes above transfer.max_mib failed every query on the site

**Found by:** testing of retention.

**Symptom:** Once a retained table's changes exceeded `transfer.max_mib`, every query that read the site failed with
54000, also after a restart.

**Cause:** Each read first advances the hub to the query's version, with the changed rows of all retained tables. After
that failed, the head stayed, so every later advance had the same rows.

**Fix:** If a site cannot send the rows, because of a limit, its memory or its spool, the hub asks for the changed dates
alone, and drops only the segments of those dates. For site 0 it takes a new copy of the reference tables.

**What failed on the way:** nothing.

**Cost:** The changed dates of the site's retained tables are transferred again.

**Test:** `StoreFallbackTest.changesThatTheSiteCannotSendCostOnlyTheirDates`.
