# Unrelated crashes of hubs fail a query

**Found by:** a run of `SchedulerSimulationTest` with 1,000 seeds.

**Symptom:** With seeds 173, 414, 464 and 540, a harmless query failed with 54000 after crashes that it had not caused.

**Cause:** `CrashSuspects` blamed a query that was the only suspect when a third hub ended. It had no evidence of why a hub ended.

**Fix:** Partial. A restarted hub reports the cause (`ProcessFile`). `bin/carpool` makes the JVM write to a file before it ends for lack of heap or a native crash, and the hub compares the kernel's count of out-of-memory kills. Four crashes without such a trace do not count against a query.

**What failed on the way:** Excusing every such crash was rejected. A native stack overflow, `abort()` and a kill by `systemd-oomd` leave no trace either, and only the parent process sees the signal. Such a query would end hubs until its timeout.

**Cost:** A query that ends hubs without a trace ends up to four more of them. A lone harmless query still fails at its seventh killed hub, or if three of its hubs stay down.

**Test:** `SchedulerSimulationTest.answersAQueryAfterThreeUnrelatedCrashes`, `CrashSuspectsTest.answersALoneQueryAfterSixKills`, `failsAQueryWhoseHubsReportNoFault` and `ProcessFileTest`. `PoisonQueryDetectorTest.answersALoneQueryAfterTwentyKills` and `answersALoneQueryWhoseMergeHubsStayDown` are expected to fail. They replace a test of seven kills, which a larger constant would have passed.
