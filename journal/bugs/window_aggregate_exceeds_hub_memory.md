# One window query exhausted the memory of each hub

**Found by:** testing of the guards.

**Symptom:** `string_agg(...) OVER ()` on 40,000 rows took each hub in turn past 3.5 GiB.

**Cause:** DuckDB's `memory_limit` does not count the text in the vectors between its operators, and each vector here
has 2,048 copies of the whole string.

**Fix:** `NativeMemoryGuard` polls the process's resident memory while a residual, a fragment or a site's scan runs in
SQL. Past DuckDB's limits plus 512 MiB it interrupts the statements during which the memory grew, and repeats them one
at a time. One that passes the limit again fails with 54000.

**What failed on the way:** nothing.

**Cost:** DuckDB checks for an interrupt only between operators, so the process overshoots by one vector. If a single
vector exceeds the machine, the node still ends, and the leader then identifies the query.

**Test:** `StatementLimitsTest`.
