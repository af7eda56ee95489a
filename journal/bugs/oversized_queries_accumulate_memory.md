# Each oversized query raised a hub's memory further

**Found by:** a cluster run of the fix of [memory_guard_refuses_other_statements](memory_guard_refuses_other_statements.md).

**Symptom:** Eight oversized queries ran beside ordinary ones. Each was refused, but the peak of a hub with a 1 GiB heap and a guard of 1,664 MiB rose from 3,234 to 6,853 MiB.

**Cause:** DuckDB's allocator kept what an interrupted statement had freed. The guard stops a statement only after further growth, so each run started from the last one's peak.

**Fix:** After an interruption, the hub sets DuckDB's memory limit to its present value, which flushes the allocator. The peaks then lay between 2,515 and 3,463 MiB, and at 3,674 MiB with two oversized queries at once.

**What failed on the way:** Nothing.

**Cost:** A refusal took up to 12 s, against 6 s for most before, since each run grows from a lower start. A run still overshoots by one vector. Sites and coordinators were neither changed nor measured.

**Test:** `StatementLimitsTest.eachRunStartsWithoutTheMemoryThatTheLastOneFreed`.
