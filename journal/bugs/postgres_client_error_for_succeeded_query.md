# A PostgreSQL client got 57P03 for a query that then succeeded

**Found by:** testing of the core.

**Symptom:** The statement failed after 8 s without a leader, and the history listed it as succeeded.

**Cause:** The session passed on an error that tells HTTP clients to ask another coordinator.

**Fix:** The session waits until the statement's timeout. A query whose client has been given an error is cancelled once a majority is back.

**What failed on the way:** nothing.

**Cost:** None.

**Test:** `SessionOutageTest.acknowledgedQueryOutlastsTheOutageThatRollsBackACommit`.
