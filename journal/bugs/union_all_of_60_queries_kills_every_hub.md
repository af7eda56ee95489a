# A UNION ALL of 60 queries ended every hub

**Found by:** testing of SQL.

**Symptom:** The merge hub's process died without a log line, and then the next hub's. A `UNION` of 40 averages never
finished.

**Cause:** Each operator of a chain nested several subqueries, over which DuckDB recursed until its native stack
overflowed. A `UNION` of numerics with varying scale also nested one grouping for each operator, and the time of
DuckDB's filter pushdown doubles with each nested grouping.

**Fix:** A chain of one operator is bound as one operation over a balanced tree, with a single grouping. Types are still
resolved from left to right. `NestingLimiter` moves every twelfth nested grouping or window to a materialized table at
the top of the statement.

**What failed on the way:** The first version flattened only `UNION`, and the new test, which had a chain of 100 `EXCEPT
ALL`, crashed the JVM. After the flattening, 30 nested `GROUP BY` subqueries still ran into their timeout on a cluster,
and 1,000 branches over a site table exceeded the expression depth of DuckDB.

**Cost:** A chain is limited to 500 queries, instead of a nominal 300. Nested levels that read a materialized or
recursive `WITH` query are not moved.

**Test:** `DecompositionTest.answersALongChainOfSetOperations` and `preparesDeeplyNestedLevelsQuickly`, and the chains
in `queries.txt`.
