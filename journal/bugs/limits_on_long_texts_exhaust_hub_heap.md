# Limits on long texts ended a hub

**Found by:** a test of the memory that `ORDER BY` with `LIMIT` holds.

**Symptom:** Eleven such queries at once, with limits of up to 120,000 texts of 512 characters, ended a hub of 512 MiB. It held four dictionaries of 87 MiB, against a limit of 16 for each.

**Cause:** A scan checked its dictionary's size before it read a column. The held rows of a limit or a join are one column of many blocks, so one read added the texts of all of them.

**Fix:** A shared dictionary knows its limit, and `ColumnForm.convert` checks it for each block. The fragment then runs in DuckDB, which spills. All eleven queries now get their answers.

**What failed on the way:** nothing.

**Cost:** Such a query is slower on a hub whose heap would have held its texts. A dictionary still overshoots by one block for each worker.

**Test:** `RowPlanExecutorTest`, which failed without the fix.
