# The results of a leader far behind got no replacement copy

**Found by:** the project's own records.

**Symptom:** With the leader's clock over twice `query.retention_ms` behind, a lost copy of a new result was not replaced.

**Cause:** A result's id has its time, by which the hubs stop passing old results around. That time came from the leader's clock alone.

**Fix:** It is the latest of the leader's clock and the credible hubs'.

**What failed on the way:** Nothing.

**Cost:** A hub's fast clock that its sites confirm prolongs the repair by its lead.

**Test:** `NodeFaultTest.hubsDoNotTakeTheResultOfALeaderFarBehindForAnOldOne`.
