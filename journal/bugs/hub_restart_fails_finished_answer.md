# A PostgreSQL client lost a finished answer when the hubs restarted

**Found by:** testing of the documented claims.

**Symptom:** A fetch failed with 08006 after 5 s.

**Cause:** Page reads were retried for a fixed time.

**Fix:** A session retries until the statement's timeout, a cancel request or the end of its connection.

**What failed on the way:** nothing.

**Cost:** None.

**Test:** `SessionStateTest.fetchWaitsForAnUnavailablePage`.
