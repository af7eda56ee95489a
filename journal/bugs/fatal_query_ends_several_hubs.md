# A query that ends a hub ends several of them

**Found by:** the simulation of `CrashSuspects`.

**Symptom:** A query that ends its hub's process ran again, and ended two to five more before it failed with 54000.

**Cause:** To the leader, such a crash looks like a machine's failure during a harmless query.

**Fix:** Partial. A restarted hub [reports why it ended](unrelated_crashes_fail_query.md). A query that ran alone fails after two faults of the JVM. Among other queries it still ends up to six hubs, and up to four more if its crashes leave no trace.

No retry rule can stop at one. The report arrives seconds after the failover that a harmless query is promised, and one fault may be due to the hub's background work. Only a process for each query would confine the crash.

**What failed on the way:** A process for each query was not tried. It would copy the retained data that queries share.

**Cost:** A lone query that has lost two hubs waits for up to 15 s for their reports.

**Test:** `CrashSuspectsTest.failsAQueryThatEndsItsHubs`. `CrashSuspectsTest.fatalQueryEndsOnlyOneHub` is expected to fail.
