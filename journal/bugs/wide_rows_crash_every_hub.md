# One query with wide rows ended every hub

**Found by:** testing of the core.

**Symptom:** A result with 2,048 values of 400 kB ended the merge hub with `OutOfMemoryError`. The leader moved the
query to the next hub, which ended too.

**Cause:** Rows were converted a whole DuckDB vector at a time, before any limit applied. The leader moved a query after
any number of lost hubs.

**Fix:** `BatchCollector` reads the lengths in a vector before it copies any text, and splits a large one into batches of
at most 4 MiB. A single row above a sixteenth of the heap fails with 54000. `CrashSuspects` counts the hubs that end
under each query, runs the suspects in small groups and then alone, and fails the one that still ends its hub.
`ScanJournal` does the same for scans at a site. The threads that run DuckDB have a stack of 64 MiB, since a deep
statement ended a node in the same way.

**What failed on the way:** nothing.

**Cost:** A query that is fatal for an unknown reason still ends three to six hub processes, or three of each site that
it reads. After two unrelated crashes, the affected queries are planned again, and run 32 at a time. A query that ran
alone through three real crashes [failed although it was innocent](unrelated_crashes_fail_query.md).

**Test:** `ChunkIoTest.splitsAVectorOfWideRowsIntoBoundedBatches`, `CrashSuspectsTest`,
`ScanQueueTest.scanThatEndsTheProcessRunsAloneAfterTwoCrashesAndIsRefusedAfterThree` and
`WorkerPoolTest.workerHasTheStackForADeepStatement`.
