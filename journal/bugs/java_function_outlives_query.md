# A Java function kept running after its query had ended

**Found by:** a review of the limits on functions.

**Symptom:** A slow call such as `strpos` on megabytes of text used up to 20 s of CPU after a cancellation or timeout.

**Cause:** DuckDB checks for an interrupt only between vectors, and its driver does not tell a function which connection calls it.

**Fix:** `InterruptibleFunctions` gets the connection's id through DuckDB's C API. `EvaluationBudget` checks whether that connection is interrupted: for each row, in each long loop, and while it waits for heap.

**What failed on the way:** Nothing.

**Cost:** It uses two more non-public members of the driver, and one more query for each new DuckDB connection.

**Test:** `FunctionCancellationTest.cancellationStopsARunningFunction`, which gets 54001 after 20 s without the callbacks.
