# A closed pipeline and a catalog query were not cancelled

**Found by:** testing of clients.

**Symptom:** The query stayed active, and a catalog query ignored its timeout.

**Cause:** The end of the stream was looked for only 4 KiB ahead, and the catalog had no access to the session.

**Fix:** Behind a longer pipeline the server writes a ParameterStatus, which fails on a closed connection. A catalog query polls its session, and is cancelled.

**What failed on the way:** nothing.

**Cost:** None.

**Test:** `SessionOutageTest.closedPipelineCancelsItsQuery` and `SessionStateTest.catalogQueryEndsAtTheStatementTimeout`.
