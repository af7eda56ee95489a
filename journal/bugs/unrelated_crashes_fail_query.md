# Unrelated crashes of hubs fail a query

**Found by:** a run of `SchedulerSimulationTest` with 1,000 seeds.

**Symptom:** With seeds 173, 414, 464 and 540, a harmless query failed with 54000 after crashes that it had not caused.

**Cause:** `CrashSuspects` blames a query that was the only suspect when a third hub ended. It has no evidence of why a hub ended.

**Fix:** None was tried, so the bug is open. A higher count would let a [fatal query](fatal_query_ends_several_hubs.md) end more hubs. A restarted hub could instead report whether it ran out of memory or crashed in native code.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `SchedulerSimulationTest.answersAQueryAfterThreeUnrelatedCrashes` is expected to fail.
