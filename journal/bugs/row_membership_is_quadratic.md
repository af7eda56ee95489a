# `NOT IN` of a row with nullable columns was quadratic

**Found by:** a differential test of guarded subqueries.

**Symptom:** `(id, k) NOT IN (SELECT ...)`, and `IN` inside `CASE`, timed out on 200,000 rows, as at commit 9749675.

**Cause:** Where the result can be NULL, every outer row was compared with every row of the subquery.

**Fix:** A hash join finds the matches. Only rows with a NULL are compared with all rows of the other side, as in PostgreSQL.

**What failed on the way:** Nothing.

**Cost:** The subquery is evaluated three times. One with a limit, a window function or subqueries of its own, or a left operand that can fail, still compares all pairs.

**Test:** `PlanShapeTest.rowMembershipComparesOnlyRowsWithANullWithAllOthers` and `BoundaryAgreementTest.rowMembershipKeepsItsNulls`.
