# A follower described and listed views from before a commit

**Found by:** testing of clients.

**Symptom:** Parse used the old view and Execute the new one, which swapped two columns.

**Cause:** Only submissions were checked against the log.

**Fix:** Descriptions, catalog queries, view definitions and `GET /v1/tables` first commit a barrier and apply the logged catalog.

**What failed on the way:** nothing.

**Cost:** Each takes one log append, and fails without a majority. A statement that cannot refer to a relation needs none.

**Test:** `FollowerReadTest`.
