# exists_reads_whole_recursion

**Found by:** a review of the manual's differences from PostgreSQL.

**Symptom:** `EXISTS` or `IN` over a recursive query without an end runs until its timeout. PostgreSQL answers at the first match.

**Cause:** DuckDB computes the whole recursion before it joins it.

**Fix:** None. The bug is open.

**What failed on the way:** Rewriting the subquery with `LIMIT 1`. A plain `LIMIT` does end a recursion in DuckDB, but the subquery still ran endlessly once it had a filter.

**Test:** `BoundaryAgreementTest.existsStopsARecursionAtItsFirstRow` is expected to fail.
