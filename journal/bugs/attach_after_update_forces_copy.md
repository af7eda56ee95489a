# A write just after ATTACH caused a new copy

**Found by:** testing of the PostgreSQL source.

**Symptom:** A delete of an attached row failed with DATA_CORRUPTED.

**Cause:** A partial repair applied the earlier changes before it loaded the partition's rows.

**Fix:** It skips those that need a stored row and lie outside the partitions that it keeps.

**What failed on the way:** nothing.

**Cost:** One local query for each such change during the repair.

**Test:** `SourcePartitionsTest.repairsPartitionThatIsWrittenRightAfterItsAttachment`, which fails on the earlier code. The reproduction script passes.
