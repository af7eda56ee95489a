# A truncated partition could keep its rows after a crash of PostgreSQL

**Found by:** testing of the PostgreSQL source, by reading.

**Symptom:** With a stored transaction id above the server's, the site took a TRUNCATE of a partition for VACUUM FULL. It was not reproduced with a real crash.

**Cause:** A crash with `synchronous_commit = off` can move the ids back, and every row then counted as older than the position.

**Fix:** The position also has the highest transaction id that the stream has carried. The stream has only flushed WAL, and crash recovery continues above every id in that. A row counts as old only up to that id.

**What failed on the way:** The first fix distrusted a stored id only while it was ahead of the server's. Trusting it only while one connection stays open was considered, but would read a table again after each `VACUUM FULL` during an outage.

**Cost:** A position of an earlier release lacks the id, so a table that is rewritten during the upgrade is read again.

**Test:** `SourcePartitionsTest.noticesTruncationAfterTransactionIdsHaveMovedBack` and `noticesTruncationWithAReusedTransactionId`. Both simulate the crash by rewriting the position.
