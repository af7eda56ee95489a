# One window query exhausted the memory of each hub

**Found by:** testing of the guards.

**Symptom:** `string_agg(...) OVER ()` on 40,000 rows took each hub in turn past 3.5 GiB.

**Cause:** DuckDB's `memory_limit` does not count the text in the vectors between its operators, and each vector here
has 2,048 copies of the whole string.

**Fix:** `NativeMemoryGuard` polls the process's resident memory while a residual, a fragment or a site's scan runs in
SQL. Past DuckDB's limits plus 512 MiB it interrupts the statements during which the memory grew, and repeats them one
at a time. One that passes the limit again fails with 54000.

The compiler also sums the size of each frame of a concatenating window aggregate first. A frame above 1 MiB fails with 54000 if its partition's rows together would take over 256 MiB.

**What failed on the way:** The guard alone was not enough (C3), since a single vector can exceed the machine.

**Cost:** DuckDB checks for an interrupt only between operators, so the process overshoots by one vector. A concatenating window
aggregate needs a second pass. Many partitions just below its limit can still fill one vector with several GiB.

**Test:** `StatementLimitsTest` and `WindowTextLimitTest`.
