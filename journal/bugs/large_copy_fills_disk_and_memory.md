# A copy of a large table took twelve times its size on disk, and then failed

**Found by:** the [dense store that follows PostgreSQL](../dense-postgres-store.md).

**Symptom:** A new copy of 109 million rows, which take 1.7 GB at the site, spilled 20 GB. After 13 minutes its sort failed at DuckDB's limit of 2 GiB, and the site stayed unavailable, with half an hour before the next attempt. The first copy, before an update had moved rows in PostgreSQL's heap, had passed.

**Cause:** The copy staged the whole table uncompressed, and then sorted it at once. DuckDB also keeps a dropped temporary table until its transaction ends, so each batch's text stayed as well.

**Fix:** `SortedRuns` stages and sorts 3.9 million rows at a time on a second connection, and passes them to the copy's transaction in row groups. The spill file of a large transaction or a repair, which is JSON, is now compressed.

**What failed on the way:** Runs on the copy's own connection kept 150 MiB for each million staged rows, although each run dropped its table.

**Cost:** Rows are sorted only within a run. If PostgreSQL has them in no order of date, a scan of one date reads about a 32nd of the table. [A large CSV file](large_csv_import_exhausts_memory.md) had the same fault.

**Test:** `ReplicaMemoryTest.copiesMoreRowsThanItsMemoryAndItsSpillDirectoryHold` fails with a single run, and `TransactionBufferTest` without compression.
