# A scan of text ends the process while DuckDB's memory is full

**Found by:** the fix of [catalog_query_crashes_coordinator](catalog_query_crashes_coordinator.md).

**Symptom:** The JVM aborted when a scan of chunks wrote a text for which DuckDB had no memory.

**Cause:** The driver's `setString` allocates within DuckDB's memory limit, and does not catch the C++ exception.

**Fix:** `TextBuffer` writes the vector's entries itself, and they point to memory of the scanning thread, which its next output overwrites. DuckDB's table scans likewise keep their blocks pinned only for one output (`ColumnScanState::previous_states`), so operators copy what they keep.

**What failed on the way:** Ending a vector after 4 MiB of text only made the abort rarer.

**Cost:** Each scanning thread holds about one output's text in the JVM's direct memory until a garbage collection. The code depends on the layout of `duckdb_string_t`.

**Test:** `ChunkIoTest.scanOfTextNeedsNoMemoryOfTheDatabase` aborts the JVM without the fix. `operatorsKeepTheTextsOfEarlierOutputs` compares sorts, joins, windows and aggregates over ten outputs with the same statements on generated rows.
