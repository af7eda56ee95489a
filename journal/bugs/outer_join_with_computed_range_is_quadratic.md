# An outer join on a key and a computed range is quadratic

**Status:** open.

**Found by:** the fixer of `join_key_with_arithmetic_times_out`, in DuckDB's plan.

**Symptom:** `a LEFT JOIN b ON b.k = a.k AND b.n BETWEEN a.n - 1 AND a.n + 1` runs as a nested loop.

**Cause:** The upper bound can overflow, so it is guarded by the lower one. DuckDB uses no hash table for an outer join
whose condition has such a `CASE`.

**Attempt:** `JoinOperandExtractor` extracts the lower bound. It finds the rows that reach an operand by a join on
distinct keys, which cannot express an earlier inequality. An inner join followed by an outer join on row numbers has
not been tried.

**Test:** `PlanShapeTest.hashJoinUsesComputedRange`, expected to fail.
