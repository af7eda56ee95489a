# A site on a read-only disk stays healthy

**Found by:** testing of storage

**Symptom:** `/health` stayed 200, and queries failed with XX000.

**Cause:** Only DuckDB's errors for a full disk and for EIO counted as disk failures.

**Fix:** So do its errors for a read-only disk and a quota, and every failed write to the commit log or the marker. The
query that meets one sees an offline site.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `StoreRecoveryTest.reportsAFailedWriteToTheLogAsADiskFailure` and
`reportsAFailedWriteToTheTablesAsADiskFailure`.
