# Restarting the hubs in turn fails a long query

**Found by:** the hubs tester.

**Symptom:** Three hubs were stopped with SIGTERM and started again, one at a time, during one query of 30 s. The third restart failed it with 54000. Commit 9749675 answers it.

**Cause:** `CrashSuspects`, which keeps one query from ending every hub, cannot tell an orderly stop from a crash. On a quiet cluster the query is always the only one, so its third lost hub identifies it.

**Fix:** None was tried, so the bug is open. A hub should tell the leader that it stops in order, and that loss should not count. `CrashSuspects` stays, since a query that ends every hub is worse than this explicit error.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `CrashSuspectsTest.answersALoneQueryWhileItsHubsRestartInTurn` is expected to fail. The simulation has no orderly stop yet, so the fix must add one to that test.
