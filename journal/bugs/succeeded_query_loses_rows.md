# Lost disks lost a succeeded query's rows

**Found by:** testing of the documented claims.

**Symptom:** The query got 410, although its snapshot was still readable.

**Cause:** The log drops the SQL of a finished query.

**Fix:** Coordinators keep submissions on disk. When no hub has a result, `ResultRecomputer` runs the query again at the same snapshot, and returns the pages only if the result's digest is the same.

**What failed on the way:** nothing. A query whose rows or [row order](unordered_rows_are_not_computed_again.md) differ in a second run, or whose text exceeds about 128 KiB, still gets 410.

**Cost:** Up to a quarter of `history.max_mib` of disk. The second run appears in the history.

**Test:** `CoordinatorFailureTest.lostRowsAreComputedAgainOnlyIfTheyAreTheSame`.
