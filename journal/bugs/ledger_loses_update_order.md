# A restarted ledger had its transfers in another order

**Found by:** `TransferTest`, in one CI run.

**Symptom:** After a restart, a short transfer was listed behind a longer one that had ended later, and so expired late.

**Cause:** A flush wrote entries in the order of their first bytes, and expiry expects that of their last.

**Fix:** An updated entry moves to the end of the unflushed ones.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `ByteLedgerTest.expiresOverlappingTransfersByTheirLastBytesAfterARestart`.
