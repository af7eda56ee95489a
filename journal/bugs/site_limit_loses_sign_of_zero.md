# A LIMIT above 5,000 returned 0 for a stored -0

**Found by:** random queries against PostgreSQL 15.

**Symptom:** `SELECT id, f FROM t ORDER BY id LIMIT 5001` lost the sign of a float zero, in a column that the query did not sort by.

**Cause:** A site sorts by every selected column, so that its first rows are a function of the snapshot. Above 5,000 rows DuckDB runs a full sort, and restores a sorted column from its key, in which both zeros are equal.
The storage layer already avoided that with `SqlType.toSortKeySql`, and the compiler did not.

**Fix:** Every `ORDER BY` of a compiled query uses it.

**What failed on the way:** Nothing. Putting it into the aggregates' `ORDER BY` too was rejected, since with `DISTINCT` those keys must be the arguments.

**Cost:** A float or interval that is sorted and selected is held twice. The SQL of such a site query changes, so a hub fetches its rows again, which also discards the wrong ones.

**Test:** `EdgeValuesTest.sortKeepsTheSignOfZero` fails without the fix.
