# A COMMIT that returned an error still changed a view

**Found by:** testing of clients.

**Symptom:** After 57P03 the temporary table was gone, but the view existed.

**Cause:** An append with an unknown outcome was reported as a rollback.

**Fix:** A barrier precedes the change, so a missing majority is a true rollback. If the change itself times out, the connection ends with 08007.

**What failed on the way:** nothing.

**Cost:** One more log append for each commit of views.

**Test:** `SessionOutageTest.acknowledgedQueryOutlastsTheOutageThatRollsBackACommit`, and `UnknownCommitOutcomeTest` for the disconnect.
