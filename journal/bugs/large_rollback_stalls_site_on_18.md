# A large rollback on PostgreSQL 18 stalled a site permanently

**Found by:** testing of clients.

**Symptom:** A transaction with a savepoint exceeded `logical_decoding_work_mem` and rolled back while the site was down. Every later session failed with "Unknown pgoutput message type 0x41".

**Cause:** PostgreSQL 18 discards the changes of an aborted transaction early, and `ReorderBufferTruncateTXN` then marks its subtransactions as streamed. The server therefore sends Stream Abort, although the site has not asked for streaming.

**Fix:** The site skips that message. It has received no change of the transaction, so it has nothing to undo.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `Postgres18Test.followsCommitsAfterALargeRollbackWithASavepoint`, which fails on the earlier code.
