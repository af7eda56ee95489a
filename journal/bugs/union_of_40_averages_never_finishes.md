# A UNION of 40 averages never finished

**Found by:** testing of SQL.

**Symptom:** The query ran into its timeout, and a hub's thread stayed busy afterwards.

**Cause:** A `UNION` of numerics with varying scale nested one grouping for each operator. The time of DuckDB's filter
pushdown doubles with each nested grouping, and an interrupt does not end it.

**Fix:** A chain of unions has one grouping. `NestingLimiter` moves every twelfth nested grouping or window to a
materialized table at the top of the statement.

**What failed on the way:** With only the first change, 30 nested `GROUP BY` subqueries still ran into their timeout.

The reproduction later measured 3.2 CPU seconds at the idle hubs, against its limit of 3, on a busy machine. That is not the query: on quiet cores it gave 2.6 and 2.7, its control 2.8, and release 4b4bc3cf 2.3.
A profile has only heartbeats, the standby's listings, the exchange of commit marks, and the JIT's compilation of those.

**Cost:** Nested levels that read a materialized or recursive `WITH` query are not moved, so their planning time still
doubles.

**Test:** `DecompositionTest.answersALongChainOfSetOperations` and `preparesDeeplyNestedLevelsQuickly`.
