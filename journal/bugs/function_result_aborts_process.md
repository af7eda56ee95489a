# A function's result ends the process while DuckDB's memory is full

**Found by:** a review of [text_scan_aborts_process](text_scan_aborts_process.md), which left `pg_call` with the same call.

**Symptom:** The JVM aborted with an uncaught `duckdb::OutOfMemoryException`. A Java function had written 60 MB of text for an aggregate, under a limit of 16 MiB.

**Cause:** A function at the root of an expression writes to its operator's output, whose texts count against the memory limit. The driver's `setString` does not catch the C++ exception. An inner expression's texts do not count, so `length(f(x))` passed.

**Fix:** Before each call, `TextHeaps` gives the result vector a string heap outside the limit. `MAX_VECTOR_LENGTH` and `NativeMemoryGuard` bound it, as for inner expressions.

**What failed on the way:** `duckdb_vector_reference_vector` would do it, but the driver's library does not export it. A buffer for each expression, as the scans have, was rejected: DuckDB may read a result after it has destroyed the expression's state.

**Cost:** Five native calls for each vector. The code depends on one offset in DuckDB's C++ class `Vector`. It checks that offset at each call, so another layout fails every call with an error.

**Test:** `InterruptibleFunctionsTest.resultsThatAnAggregateReadsNeedNoMemoryOfTheDatabase` aborts the JVM without the fix.
