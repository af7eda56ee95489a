# One catalog query ended each coordinator that received it

**Found by:** testing of the guards.

**Symptom:** `SELECT lpad(current_user || g, 1000000) FROM generate_series(1, 2000) g` ended the coordinator with
`OutOfMemoryError`.

**Cause:** A function implemented in Java kept its results for a whole vector on the heap, and so did the JDBC result of
a catalog query.

**Fix:** The function writes each result to DuckDB at once, and fails with 54000 above 512 Mi characters for one vector.
Catalog queries read their rows in bounded batches, under the guard for memory outside the heap, on threads with
DuckDB's stack size.

**What failed on the way:** With only that, the process aborted: the driver does not catch DuckDB's out-of-memory
exception when Java writes text to an operator's output. So a text result now passes through a concatenation, and a scan
of chunks ends a vector after about 4 MiB of text. A scan of text can still abort a process whose DuckDB memory is
already full.

**Cost:** One more copy of each such text. Retained aggregates that call those functions are transferred again after the
upgrade.

**Test:** `CatalogDatabaseTest.largeFunctionResultsAreRefused` and
`ChunkIoTest.scanOfLargeTextsStaysWithinTheMemoryLimit`.
