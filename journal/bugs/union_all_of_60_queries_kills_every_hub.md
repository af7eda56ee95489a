# A UNION ALL of 60 queries ended every hub

**Found by:** the SQL tester.

**Symptom:** The merge hub's process died without a log line, and then the next hub's. A `UNION` of 40 averages never
finished.

**Cause:** Each operator of a chain nested several subqueries, over which DuckDB recursed until its native stack
overflowed. A `UNION` of numerics with varying scale also nested one grouping for each operator, and DuckDB took
exponential time to prepare them.

**Fix:** A chain of one operator is bound as one operation over a balanced tree, with a single grouping. Types are still
resolved from left to right.

**What failed on the way:** The first version flattened only `UNION`. The new test, which then had a chain of 100
`EXCEPT ALL`, crashed the JVM.

**Cost:** A chain is limited to 1,000 queries, instead of a nominal 300.

**Test:** `DecompositionTest.answersALongChainOfSetOperations`, and the chains in `queries.txt`.
