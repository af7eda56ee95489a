# An expression failed on rows that FILTER or a join had excluded

**Found by:** testing of SQL.

**Symptom:** `avg(amount / quantity) FILTER (WHERE quantity <> 0) OVER (...)` failed with 22012, as did a condition
above a `MATERIALIZED` query whose join drops the quantity 0.

**Cause:** Only plain aggregates guarded their arguments by the filter. `MATERIALIZED` and `OFFSET 0` were discarded, so
DuckDB moved the condition below the join.

**Fix:** Window aggregates use the same guard. `OptimizationFences` turns both fences into a limit, which stays where a
join is below it and a condition that can fail is above it.

**What failed on the way:** nothing.

**Cost:** A remaining fence stops the partial aggregation of its rows at the sites.

**Test:** The `FILTER (WHERE quantity <> 1) OVER` and `priced` cases of `queries.txt` in `PostgresAgreementTest`.
