# A scalar subquery that selects `*` had no name

**Found by:** a comparison with PostgreSQL 15.

**Symptom:** The column of `SELECT (SELECT * FROM t)` was `?column?` instead of the name of `t`'s column. `ORDER BY` with that name sorted by an input column, or failed.

**Cause:** Names were derived from the syntax, before `*` was expanded.

**Fix:** Binding a subquery records its name, and the select list's names are derived again afterwards. `GROUP BY` is bound earlier, so it needs an alias or a position for such an item.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `BoundaryAgreementTest.scalarSubqueryHasTheNameOfItsExpandedColumn`.
