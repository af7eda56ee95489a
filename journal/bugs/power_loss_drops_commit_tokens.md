# A site's power loss dropped the tokens of its last commits

**Found by:** the project's own records (L10).

**Symptom:** After a power loss, sites skipped zeroed lines of `commit-tokens.jsonl`, so the audit of a revoked token omitted commits.

**Cause:** The file was never synchronized.

**Fix:** A transaction is acknowledged after an fsync of that file.

**What failed on the way:** A failed write or fsync was only logged, as a review found. The site now writes the whole file again from memory, since a second fsync can succeed without the data. Until that succeeds, a transaction and its retries get an error, although it is applied. A restart before then forgets its token.

**Cost:** A second fsync for each transaction of an embedded site. Concurrent ones share it. The table compares 4b4bc3cf with 1dfea8c0, so it includes the other changes between them.
Each transaction had 10 rows. The builds ran alternately, three times each, on four cores of a loaded machine.

| Writers | Median latency, ms | Commits a second | The site's CPU time for each, ms |
| --- | --- | --- | --- |
| 1 | 3.8, 4.5, 4.7 to 4.9, 5.6, 5.4 | 241, 198, 183 to 187, 160, 163 | 3.3, 3.8, 3.9 to 3.9, 4.8, 4.1 |
| 8 | 8.3, 8.1, 9.0 to 11.3, 10.1, 11.0 | 819, 828, 689 to 629, 679, 619 | 2.2, 2.2, 2.6 to 2.7, 2.6, 2.6 |

So a commit takes about 1 ms longer and 0.5 ms more CPU time. A slower disk adds one fsync's time.

**Test:** `SiteNodeTest.synchronizesTheTokenOfACommitBeforeItsReply`, and `CommitAuditTest.synchronizationFailsUntilAFailedRecordIsOnTheDisk`, which failed before.
