# A site's first rows depended on their stored order

**Found by:** a new shape in `SiteQueryScanTest`.

**Symptom:** `SELECT channel, ratio ... ORDER BY channel LIMIT 2` returned `-0` from segments and `0` from a table with the same rows.
Either is a valid answer, but diffs and retries assume that a site's first rows are a function of its snapshot. We did not reproduce a wrong answer on a cluster.

**Cause:** The order is made total by appending all selected values, but DuckDB sorts 0 and -0, or 1 day and 24 hours, as equal.

**Fix:** The text of each such value is a further key.

**Test:** `SiteQueryScanTest.queriesMatchSqlWhereDuckDbFinishesThem` fails without it.
