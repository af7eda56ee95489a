# A large transaction exceeded the memory limit of its site

**Found by:** running the reproductions with larger input.

**Symptom:** An update of 60,000 rows of 16 KB failed at each attempt, also with twice `site.memory_limit_mib`.

**Cause:** The site applied all batches in one transaction of DuckDB. That keeps each dropped staging table until its commit, and cannot spill about 1 MiB of each batch's.

**Fix:** The site commits after every 16 batches. Those rows have a version that nobody can read yet. After a failure or a crash, the first write deletes them and restores the rows that they replaced.

**What failed on the way:** Nothing. That update now passes, but takes minutes, since each batch of scattered keys scans the wide column.

**Cost:** More checkpoints during a large transaction, and three statements for each table after a start.

**Test:** `ReplicaMemoryTest.appliesATransactionOfManyBatches` fails without the fix. `noVersionHasAPartOfAFailedTransaction` checks the undoing.
