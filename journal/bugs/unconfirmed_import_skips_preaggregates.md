# A new site became healthy before it had built its pre-aggregates

**Found by:** the rerun of the reproductions, in which `preaggregate_overflow_fails_queries` found no pre-aggregate.

**Symptom:** For up to a minute after its import, a healthy site answered from its rows, and had not filled its block cache.

**Cause:** The fix for `empty_disk_acknowledges_writes` keeps a new store unavailable until a hub confirms it. The first round of maintenance ran before that, did nothing, and ended the wait for health.

**Fix:** The rounds begin once the store is no longer provisional.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `SegmentSchedulerTest.runsItsFirstRoundOnceTheHubsHaveConfirmedTheImport`.
