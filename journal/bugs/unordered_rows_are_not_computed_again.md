# A lost result without a total order got 410

**Found by:** the project's own records (A8).

**Symptom:** Both copies of a result were lost. The second run had the same rows in another order, so the read got 410.

**Cause:** The order of the fragments' rows depends on which hub has which sites, and pages that a client has read must not change.

**Fix:** If a query on site tables has an `ORDER BY`, or ends in a grouping, its first 32 output columns order the remaining ties. The merge hub sorts other rows of site tables itself while they fit 8 MiB (`RowSorter`), and lets larger results stream.

**What failed on the way:** Sorting every result. For 20 million rows of three integers, on one DuckDB thread with 256 MB, it took 28.4 and 26.5 CPU-s instead of 3.2 and 3.9. It would also compute a whole cross join before `result.max_mib` could refuse it.
A digest that ignores the order would accept the second run, but its pages would repeat or omit rows of the pages already read.
Another run's pages are right if no coordinator has served a page. To know that after a crash, the first read of each result would have to be logged. That adds a commit to each read, and makes it need a majority, but saves only results that nobody has read. It was not built.

**Cost:** A million groups take 0.66 CPU-s instead of 0.43 to 0.46 in DuckDB. The interpreter runs the same 407 of the 1,074 residuals in the compiler's tests. On a busy machine, a query for 80,000 unordered rows took a median of 0.58 s instead of 0.37 s.

**Open:** Unordered rows beyond 8 MiB, and those of `UNION ALL`, `WITH`, a window or a join with `VALUES` or a function, whose order users may expect. Rows that tie in their first 32 columns. A `LIMIT` among ties and a sum of floats can give other rows, so no order would help those.

**Test:** `DecompositionTest.outputColumnsOrderTheRowsThatTheQueryDoesNot` and `hubSortsOnlyRowsThatFollowASiteTable`, `HubExecutorTest.sortsAnUnorderedResult`, and `EncodedResultTest`. On real processes, two of five unordered results could not be read after the loss of both hubs, and all five with the sorter. `EncodedResultTest.largeUnorderedResultGetsTheSamePagesInAnyOrder` is expected to fail.
