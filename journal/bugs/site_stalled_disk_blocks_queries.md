# A site with a stalled disk blocks every query that reads it

**Found by:** testing of the core

**Symptom:** Queries waited until their timeout, while the site counted as connected and healthy.

**Cause:** Probes need no disk, and nothing else had a deadline. The task that reports health also waited for the
ledger.

**Fix:** The site tracks its writes to the commit log, the marker and the ledger. After 10 s it closes its sessions,
refuses handshakes and transactions, and reports the cause. The ledger has its own thread. DuckDB's writes are not
tracked, since a checkpoint may rightly take longer.

**What failed on the way:** Nothing.

**Cost:** A site whose fsync takes over 10 s is offline for that time.

**Test:** `HighWaterMarkTest.aSiteCountsAsOfflineWhileItsDiskIsStalled` and
`StoreRecoveryTest.refusesCommitsWhileTheDiskIsStalled`.
