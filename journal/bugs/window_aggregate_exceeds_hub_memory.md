# One window query exhausted the memory of each hub

**Found by:** testing of the guards.

**Symptom:** `string_agg(...) OVER ()` on 40,000 rows took each hub in turn past 3.5 GiB.

**Cause:** DuckDB's `memory_limit` does not count the text in the vectors between its operators, and each vector here
has 2,048 copies of the whole string.

**Fix:** `NativeMemoryGuard` polls the process's resident memory while a residual, a fragment or a site's scan runs in
SQL. Past DuckDB's limits plus 512 MiB it interrupts the statements during which the memory grew, and repeats them one
at a time. One that passes the limit again fails with 54000.

The compiler also sums the size of each frame of a concatenating window aggregate first. A frame above 1 MiB fails with 54000 if its partition's rows, or all rows with such a frame, would take over 256 MiB at that size.

Each thread and each call has a vector of its own, so frames just below 1 MiB still took both hubs past 5 GiB on four threads. Such a statement now runs on one thread, where it peaked at 2.2 GiB and got 54000,
and one with frames of 200 KB that the guard had refused now succeeds. The frames of one `SELECT`'s calls also count together, against 1 MiB and 2 GiB.

**What failed on the way:** The guard alone was not enough (C3), since a single vector can exceed the machine. Nor was a limit for each partition, since a vector spans many:
64 partitions of 3.8 MB took 3.2 GB. A lower threshold than 1 MiB was rejected, since it would refuse `string_agg(...) OVER (PARTITION BY site_id)` on lists that work today.

**Cost:** DuckDB checks for an interrupt only between operators, so the process overshoots by one vector. A concatenating window
aggregate needs two more passes, and its residual is not partitioned among hubs. It has one thread. Frames just below 1 MiB can still fill one vector with 2 GiB before the guard interrupts it, and so can each of several statements at once.

**Test:** `StatementLimitsTest` and `WindowTextLimitTest`, whose case of 30 partitions failed with the limit for each partition. `ResidualThreadsTest` and `framesOfAllCallsCountTogether` failed without their fixes.
