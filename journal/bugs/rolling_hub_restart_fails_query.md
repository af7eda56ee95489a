# Restarting the hubs in turn fails a long query

**Found by:** testing of the hubs.

**Symptom:** Three hubs were stopped with SIGTERM and started again, one at a time, during one query of 30 s. The third restart failed it with 54000. Commit 9749675 answers it.

**Cause:** `CrashSuspects`, which keeps one query from ending every hub, cannot tell an orderly stop from a crash. On a quiet cluster the query is always the only one, so its third lost hub identifies it.

**Fix:** A hub that stops on request first tells the coordinators (`StopAnnouncer`), and that loss does not count. A stop after a storage failure still counts, since a query can cause one.

**What failed on the way:** Nothing.

**Cost:** A hub waits up to 1 s for a paused coordinator before it stops.

**Test:** `CrashSuspectsTest.answersALoneQueryWhileItsHubsRestartInTurn`.
