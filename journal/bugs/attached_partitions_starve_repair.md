# Attached partitions starved a repair

**Found by:** testing of the sources.

**Symptom:** After a column was retyped, a job attached a partition every second. The site read the table again and again, and never committed.

**Cause:** The repair wrote its closing heartbeat and checked the catalog after it had read the rows. Its locks do not exclude `ATTACH PARTITION`.

**Fix:** The heartbeat and the check come right after the snapshot, before the read. The repair commits that state, and the next one reads the new partitions. After the read, the site checks only that no DDL has changed the values that it read.

**What failed on the way:** Nothing.

**Cost:** One more read of the catalog for each repair. The commits during a long read are no longer merged with it.

**Test:** `SourceMaintenanceTest.readsATableOnceWhileAPartitionIsAttachedDuringEachCompleteRead` fails without the fix. `SourceConnectionsTest.endsARepairWhileDdlWaitsForItsLocks` replaces the test of the former check, which released the locks.
