# A killed site loses ledger bytes that it has reported

**Found by:** testing of the documented claims

**Symptom:** `transfer_bytes_sent` fell after a kill.

**Cause:** Reads did not wait for the periodic write.

**Fix:** A read writes the ledger before it replies. Bytes of the last 250 ms that nobody has read can still be lost.

**What failed on the way:** Nothing.

**Cost:** Up to one fsync for each read.

**Test:** `ByteLedgerTest.neverLosesTotalsThatItHasReported`. `keepsUnreadBytesAfterAKill` shows the open case, and is expected to fail.
