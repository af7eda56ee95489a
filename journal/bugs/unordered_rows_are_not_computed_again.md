# A lost result without a total order got 410

**Found by:** the project's own records (A8).

**Symptom:** Both copies of a result were lost. The second run had the same rows in another order, so the read got 410.

**Cause:** The order of the fragments' rows depends on which hub has which sites, and pages that a client has read must not change.

**Fix:** If a query on site tables has an `ORDER BY`, or ends in a grouping, its first 32 output columns order the remaining ties.

**What failed on the way:** Sorting every result. For 20 million rows of three integers, on one DuckDB thread with 256 MB, it took 28.4 and 26.5 CPU-s instead of 3.2 and 3.9. It would also compute a whole cross join before `result.max_mib` could refuse it.
A digest that ignores the order would accept the second run, but its pages would repeat or omit rows of the pages already read.

**Cost:** A million groups take 0.66 CPU-s instead of 0.43 to 0.46 in DuckDB. The interpreter runs the same 407 of the 1,074 residuals in the compiler's tests.

**Open:** Rows that stream without a sort or a grouping. A `LIMIT` among ties and a sum of floats can give other rows, so no order would help those.

**Test:** `DecompositionTest.outputColumnsOrderTheRowsThatTheQueryDoesNot`. `rowsWithoutASortOrAnAggregationHaveAFixedOrder` is expected to fail.
