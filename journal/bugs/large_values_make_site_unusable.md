# Large values make a whole site unusable

**Found by:** testing of storage

**Symptom:** After about 1,700 values of 300 kB, every checkpoint failed, also after restarts.

**Cause:** DuckDB holds 2,048 consecutive values in memory to scan or checkpoint them.

**Fix:** An embedded site refuses a row with which a table's 2,048 largest would exceed a quarter of
`site.memory_limit_mib`. Rows that cannot be refused, from PostgreSQL or from before the upgrade, are applied and
checkpointed with the machine's spare memory if the limit does not suffice. Statistics leave out the text columns of
such a table.

**What failed on the way:** A limit of half the memory let the site store rows whose column it could not scan.

**Cost:** A new limit, of 64 KiB for the average of those rows at a heap of 256 MiB. The first large row after a start
scans its table. A query on a column that is already past the limit can still fail with 53200.

**Test:** `VersionedStoreTest.refusesRowsThatACheckpointCouldNotHold` and `updatesATableWhoseRowsExceedTheMemoryLimit`.
