# A small site could not import a large CSV file

**Found by:** a check for the fault of [large copies](large_copy_fills_disk_and_memory.md) elsewhere.

**Symptom:** A site with a heap of 128 MiB, and so 256 MiB for DuckDB, imported 25 million unsorted rows from 959 MiB of CSV. It spilled 3 GB, ran out of memory, and did not start.

**Cause:** The import staged the whole file in its transaction, and sorted it at once.

**Fix:** A CSV file above 256 MiB goes through `SortedRuns`. The same site now imports those rows.

**What failed on the way:** Nothing. Smaller files keep the single sort, which prunes dates better.

**Cost:** The rows of a large file are sorted only within runs of 3.9 million. If it has a duplicate key, it is read again and staged whole to name the lines. An unsorted Parquet file is still sorted at once, which was not tried at this size.

**Test:** `LargeCsvImportTest.importsMoreRowsThanItsMemoryAndItsSpillDirectoryHold` failed without the fix.
