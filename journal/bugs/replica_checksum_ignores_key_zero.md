# A replica's checksum ignored the reference row with key 0

**Found by:** testing of the core.

**Symptom:** Site 0 and the hubs were restored from a backup that lacked the deletion of the product with key 0. `products` had the row again, but joins at the stores omitted its sales.

**Cause:** A site compares a checksum of its replica with the hub's. It was a sum of DuckDB's hashes, which map the integer 0 to 0. They also equate 0 with -0, and 1 month with 30 days.

**Fix:** The checksum hashes a seed and the text of each value. The summary of an import has a similar hash. It also has the row count, and hubs store it, so it is unchanged.

**What failed on the way:** Nothing.

**Cost:** The scan for a checksum converts its values to text.

**Test:** `HistoryTableTest.checksumTellsRowsApart`.
