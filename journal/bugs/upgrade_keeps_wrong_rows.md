# An upgraded PostgreSQL site kept wrong rows

**Found by:** testing of the documented claims.

**Symptom:** Rows that 0ee5987 had stored wrongly stayed after the upgrade.

**Cause:** The site continued from the stored position.

**Fix:** A position of format 1 causes a new copy. One of format 2 causes a repair of the tables with a converted type, an altered enum or a recomputed column, and removes rows outside the current partitions.

**What failed on the way:** nothing.

**Cost:** One copy or repair after the upgrade. A site that 9749675 has already migrated from format 1 cannot be recognized, and needs its data directory deleted.

**Test:** `SourceTablesTest.readsOnlySuspectTablesAgainAfterPositionOfFormatTwo` fails on the earlier code. `copiesAgainAfterPositionOfFormatOne` replaces the test of the removed migration. The reproduction script passes.
