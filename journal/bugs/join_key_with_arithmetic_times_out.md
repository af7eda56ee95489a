# A join on a second key with arithmetic was quadratic

**Found by:** testing of clients.

**Symptom:** A `LEFT JOIN` or `EXISTS` on `b.site_id = a.site_id AND b.id = a.id + 1` timed out on 200,000 rows.

**Cause:** A conjunct that can fail is wrapped in a `CASE` over the earlier ones, which DuckDB cannot use as a key.

**Fix:** `JoinOperandExtractor` computes the operand as a column of its input, on the rows that have a match under the
earlier conjuncts. Dropping the guard instead would have raised errors on rows without a match.

**Cost:** For each such operand, one more grouping and hash join. The other input is scanned twice or materialized.
For conditions of other forms, see `outer_join_with_computed_range_is_quadratic`.

**Test:** `PlanShapeTest.hashJoinUsesComputedOperands` and `BoundaryAgreementTest.evaluatesJoinOperandsOnlyOnMatchingRows`.
