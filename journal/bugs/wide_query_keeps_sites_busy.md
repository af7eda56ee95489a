# A pivot with 1,000 filtered sums kept every site busy

**Found by:** testing of clients.

**Symptom:** The query timed out over 3,000 rows, and the sites still ran it 45 s later.

**Cause:** DuckDB's cost of an aggregation grows with the square of its `FILTER` clauses, and an interrupt does not stop that work. After a cancellation, the site also repeated the statement, to look for an error that the interrupt may have hidden.

**Fix:** An aggregate with over 32 measures filters with `CASE`, and so do the statements that combine cells. A statement that was really cancelled is not repeated.

**What failed on the way:** Nothing.

**Cost:** None. The reproduction's query is still slow: 27 s on an overloaded machine, with the C1 compiler only.

**Test:** `FragmentEvaluatorTest.manyFilteredMeasuresRunWithoutFilterClauses`. The repetition has no test of its own, since only its duration shows.
