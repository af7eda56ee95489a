# A checkpoint changes the sign of a zero

**Found by:** testing of the documented claims

**Symptom:** If a float column held only 0, -0 and NULL, every zero had the sign of the first after a restart.

**Cause:** DuckDB stores a segment whose minimum equals its maximum as one constant, whichever compression the column
asks for.

**Fix:** Each float column of a site's tables, and of a replica of a reference table, has a hidden column with the sign
of its zeros, and reads take the sign from there.

**What failed on the way:** Nothing.

**Cost:** Reading a float column evaluates a `CASE`, and its filters no longer use zone maps. That was not measured.
Zeros from before the upgrade have no recorded sign.

**Test:** `StoreSchemaChangeTest.columnsOfOnlyZerosKeepTheirSigns` and `addsTheSignColumnsToATableOfAnEarlierFormat`,
and `HistoryTableTest.keepsRunsOfNegativeZeroAcrossACheckpoint`.
