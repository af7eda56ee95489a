# A subquery failed on rows that CASE or COALESCE exclude

**Found by:** testing of the documented claims.

**Symptom:** `CASE WHEN quantity <> 0 THEN (SELECT ... WHERE price <= amount / quantity) END` failed with 22012, and a
guarded subquery with several rows with 21000.

**Cause:** A subquery runs for all outer rows. The guard covered only its select list, and only `CASE` had one.

**Fix:** `SubqueryGuard` computes the condition as a column of the outer rows. It guards the failing calls of correlated
operators and of the comparison, and empties a scalar subquery that could have a second row. `coalesce` guards its later
arguments.

**What failed on the way:** nothing.

**Cost:** A guarded uncorrelated subquery becomes a join with at most two outer values. Its uncorrelated and recursive
parts are still evaluated unconditionally.

**Test:** The `CASE WHEN quantity <> 1` and `coalesce(nullif(` cases of `queries.txt` in `PostgresAgreementTest`, and
`guarded_subquery_over_site_table` in `DecompositionTest`. `BoundaryAgreementTest.coalesceSkipsTheUncorrelatedPartOfASubquery` is expected to fail.
