# A correction at every store ended the hubs

**Found by:** stress testing.

**Symptom:** Twelve stores each corrected 360,000 rows, and hubs of 512 MiB exited with `OutOfMemoryError`.

**Cause:** The limits on change logs held for one site and table. All sites' logs were downloaded, decoded and compacted at once, with a boxed hash table, and each replica kept up to 27 results.

**Fix:** [One budget for all logs, and a limit on concurrent decoding](../hub-change-memory.md). A reply that cannot fit is not downloaded. Large diffs reserve their download. Rows cancel through `RowIndex`.
Aggregates advance to one version at a time, and skip a version once a later one is ready.

**What failed on the way:** nothing.

**Cost:** The changed dates of a site that finds the budget full cross its link again. While the logs fill half of the budget, they keep less history, also for the version of an outage.

**Test:** `BulkChangeTest.theLogsOfAllSitesShareOneLimit` and `changesThatExceedTheLimitWhenCompressedAreNotDownloaded`, `BulkChangeMemoryTest`, `LatestTaskRunnerTest`.
