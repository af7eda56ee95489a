# A restore applies the commits behind a gap

**Found by:** testing of storage

**Symptom:** After `accept`, a resent older transaction overwrote a newer one, whose own retry applied nothing.

**Cause:** The replay fenced the site at a gap, but went on to apply the later commits and their keys.

**Fix:** It stops at the gap, and a recovery moves the rest of the log aside. A damaged record is treated as a gap, so
it matters only if the tables lack its commit. The data directory is synchronized before a segment is deleted, because
DuckDB does not do that for its own log.

**What failed on the way:** Nothing.

**Cost:** One more fsync for each 4 MiB of commits.

**Test:** `StoreRecoveryTest.acceptsOnlyTheCommitsBeforeAGapInTheLog` and `ignoresDamagedRecordThatIsAlreadyApplied`.
`fencesLogWithDamagedDurableRecord` replaces a test that expected a refused start.
