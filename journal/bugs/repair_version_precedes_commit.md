# A repair got a version from before its DDL

**Found by:** the connector tester.

**Symptom:** A snapshot had the rows of a partition that was attached after it, by up to the length of an outage.

**Cause:** DDL sends no transaction through the stream, so the repair kept the time of the last write.

**Fix:** Partly fixed. A repair's version is at least the time at which the site first saw the DDL, minus 1 s. So it precedes the DDL by 1 s at most.

**What failed on the way:** The stream has no commit time of DDL, so every choice errs in one direction. The time of the closing heartbeat was ruled out by reading: a query with `min_version` set to the present would then miss DDL that preceded it, which `SourceDdlTest` forbids.

**Cost:** A query whose version is over 1 s old when it reaches the site sees the state before the repair.

**Test:** `SourcePartitionsTest.givesRepairNoVersionFromBeforeAnOutage` fails on the earlier code. The reproduction script passes. `SourceLimitsTest.repairVersionFollowsItsDdl` is expected to fail.
