# A truncated partition could keep its rows after a crash of PostgreSQL

**Found by:** the connector tester, by reading.

**Symptom:** With a stored transaction id above the server's, the site took a TRUNCATE of a partition for VACUUM FULL. It was not reproduced with a real crash.

**Cause:** A crash with `synchronous_commit = off` can move the ids back, and every row then counted as older than the position.

**Fix:** No row counts as old while the stored id is ahead of the server's. Once the server has passed it again, the site cannot tell.

**What failed on the way:** nothing.

**Cost:** none.

**Test:** `SourcePartitionsTest.noticesTruncationAfterTransactionIdsHaveMovedBack`, which rewrites the position, and fails on the earlier code. `noticesTruncationWithAReusedTransactionId` shows the open case in the same way, and is expected to fail.
