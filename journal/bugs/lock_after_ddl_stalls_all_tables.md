# A lock on one partition stalled all tables of a site

**Found by:** testing of the sources.

**Symptom:** A job created a partition, and then reloaded another in a long transaction. The site stalled until its commit, with the cause "lock timeout".

**Cause:** A repair locked all partitions of a changed table. Reading the constraints of the partitions that it kept locked those too.

**Fix:** If a partition is locked, the repair locks only the root and the leaves that it reads. It derives the other constraints from `pg_class.relpartbound`, which needs no lock. The script's lock then stalls nothing. If the repair must read a locked relation, the site [follows without that table](../suspended-tables.md). DDL that keeps every row takes no lock.

**What failed on the way:** `LOCK TABLE` on a leaf needs a privilege that the site has only on the root.

**Cost:** Such a repair first waits 0.5 s for the lock.

**Test:** `SourceMaintenanceTest.repairsOnePartitionWhileAnotherIsLocked` fails without the fix. `deletesExactlyTheRowsOfEachDroppedPartition` checks the derived constraints. `TableSuspensionTest` fails without the suspension, and `MergedVersionTest` covers the hubs. `namesTheLockedTableThatARepairMustRead` now finds the lock in a partial stall.
