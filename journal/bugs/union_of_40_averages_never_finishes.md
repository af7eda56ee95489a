# A UNION of 40 averages never finished

**Found by:** testing of SQL.

**Symptom:** The query ran into its timeout, and a hub's thread stayed busy afterwards.

**Cause:** A `UNION` of numerics with varying scale nested one grouping for each operator. The time of DuckDB's filter
pushdown doubles with each nested grouping, and an interrupt does not end it.

**Fix:** A chain of unions has one grouping. `NestingLimiter` moves every twelfth nested grouping or window to a
materialized table at the top of the statement.

**What failed on the way:** With only the first change, 30 nested `GROUP BY` subqueries still ran into their timeout.

**Cost:** Nested levels that read a materialized or recursive `WITH` query are not moved, so their planning time still
doubles.

**Test:** `DecompositionTest.answersALongChainOfSetOperations` and `preparesDeeplyNestedLevelsQuickly`.
