# A repair got a version from before its DDL

**Found by:** testing of the PostgreSQL source.

**Symptom:** A snapshot had the rows of a partition that was attached after it, by up to the length of an outage.

**Cause:** DDL sends no transaction through the stream, so the repair kept the time of the last write.

**Fix:** A repair's version is the time of the last commit before its snapshot. The plugin `test_decoding` reports the commits that pgoutput omits, so the site reads it from a temporary copy of its slot. If it cannot, it takes the time of the snapshot, which is later than the DDL too.

**What failed on the way:** Subtracting 1 s from the time at which the site saw the DDL still erred by that much. The time of the snapshot alone makes a query at the present time miss DDL that preceded it, so it is only the fallback.

**Cost:** Each repair takes a second slot for a moment, and decodes up to 64 MiB of WAL again, for at most 5 s.

**Test:** `SourcePartitionsTest.givesRepairNoVersionFromBeforeAnOutage`, `SourceVersionsTest.repairVersionFollowsItsDdl` and `repairVersionFollowsItsDdlWithoutAFreeSlot` fail on the earlier code.
