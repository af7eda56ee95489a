# `EXCLUDE TIES` and `EXCLUDE GROUP` kept rows of a sorted subquery

**Found by:** a comparison with PostgreSQL 15.

**Symptom:** Over a sorted subquery, `count(*) OVER (ROWS 1 PRECEDING EXCLUDE TIES)` was 2 instead of 1.

**Cause:** The subquery's sort keys became the window's `ORDER BY`, so the rows were no longer all peers.

**Fix:** A function that reads such a frame does not get those keys.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `DecompositionTest.orderOfASubqueryDoesNotSeparatePeers`.
