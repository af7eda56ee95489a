# A prepared FETCH failed once its cursor had other columns

**Found by:** testing of client sessions.

**Symptom:** psycopg got 0A000 where PostgreSQL returns the rows.

**Cause:** The fields of `FETCH` and `EXECUTE` were those from Parse.

**Fix:** They are derived again at Bind. A client that describes the portal gets the rows, and any other gets 0A000 before a row is consumed.

**What failed on the way:** nothing.

**Cost:** None.

**Test:** `SessionStateTest.preparedFetchReadsACursorWithOtherColumns`.
