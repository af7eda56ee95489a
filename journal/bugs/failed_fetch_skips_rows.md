# A cursor omitted the rows of a failed FETCH

**Found by:** testing of clients.

**Symptom:** A repeated `FETCH` went on after 4,000 rows that the client had discarded.

**Cause:** The position advanced while rows were sent, and an error left the portal usable.

**Fix:** An error marks every portal that its statement read as failed. Later reads get 55000, as in PostgreSQL.

**What failed on the way:** nothing.

**Cost:** None.

**Test:** `SessionStateTest.cursorStaysFailedAfterAFailedFetch`.
