# A partition that comes and goes between two catalog reads is in no version

**Found by:** testing of the PostgreSQL source.

**Symptom:** A filled table is attached, and is detached or dropped before the site reads the catalog, without a write to it in between. A snapshot from that time has the writes to other tables, even of the attaching transaction, but lacks the partition's rows.

**Cause:** The stream has no DDL, and the catalog is the same as before.

**Fix:** The rows are gone, so the site [merges](../merge-intervals.md) the transactions of any period in which that may have happened, and no query reads inside it:

- While it is connected, it executes a prepared statement that names the partitioned tables after each catalog read. PostgreSQL analyzes that statement again after any DDL on them, which changes its literal `'now'`. Every such change counts.
- The time between two sessions always counts.

**What failed on the way:** While the versions inside a merge were readable, each needless merge reordered commits. So the site asked the statistics of `pg_inherits`, which can be late for as long as the backend stays in a transaction. `test_decoding` shows DDL only as an empty transaction, and not at all if the transaction also writes rows. Decoding does replay invalidations, but then resets every prepared statement of its backend.

**Cost:** If a followed table is partitioned: one more round trip for each catalog read, and no snapshot from within an outage.

**Test:** `SourcePartitionsTest.noVersionLacksAPartitionThatCameAndWentBetweenCatalogReads` and `noVersionLacksAPartitionThatCameAndWentDuringAnOutage`.
