# A temporary table from a query has other type modifiers than in PostgreSQL

**Found by:** the clients tester.

**Symptom:** After `CREATE TEMP TABLE ... AS`, inserts were not rounded in a column from `coalesce`, `nullif`, a scalar subquery, `ARRAY[]` or a cast to `timestamp(0)`. `max` and `lag` of a `char(4)` keep the length. `INSERT ... VALUES ('new'::state)` failed with 42704.

**Cause:** `DeclaredTypes` followed only columns and casts. `ConstantRows` bound values without the catalog's enums.

**Fix:** Conditionals and scalar subqueries record the sources of their scale. A row that names an unknown type runs as a query. The bug is open for arrays, time precisions and the length of `char(n)`, for which no fix was tried. `SqlType` has no time precision, and pads by the length.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `SessionStateTest.tableFromAQueryKeepsTheScaleOfConditionalsAndSubqueries` and `ConstantRowsTest`. `SessionStateTest.tableFromAQueryKeepsTheModifiersOfTimestampsAndArrays` is expected to fail.
