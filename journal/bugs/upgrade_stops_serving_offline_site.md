# The upgrade's repair at site 0 ended the answers for an offline store

**Found by:** testing of clients. It was a regression of [reloaded_table_is_counted_twice](reloaded_table_is_counted_twice.md).

**Symptom:** One reference row had been updated over 12 hours before the upgrade. Afterwards, every join that read an offline
store failed with 08006.

**Cause:** Any purged history made a site raise its incarnation. At site 0, that invalidates every site's cells with lookups.

**Fix:** A reference table is suspect only if its live and history rows fill a row group.

**What failed on the way:** Applying that limit to all tables [kept wrong sums](upgrade_keeps_doubled_sums_of_shrunk_table.md). A changed reference table of that size still has this effect, since it can have had the bug.

**Cost:** A reference table that had the bug, has shrunk, and whose history has expired is not repaired.

**Test:** `EmptyRowGroupRepairTest.upgradeAfterAPurgeRaisesTheIncarnationOnlyForALargeReferenceTable`.
