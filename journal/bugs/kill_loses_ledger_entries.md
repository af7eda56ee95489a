# A killed site loses ledger bytes that it has reported

**Found by:** testing of the documented claims

**Symptom:** `transfer_bytes_sent` fell after a kill.

**Cause:** Reads did not wait for the periodic write.

**Fix:** A read writes the ledger before it replies. Bytes of the last 250 ms that nobody has read can still be lost.

**What failed on the way:** Two ways to close the rest were examined, and neither was built. A write or a mapped page for each count blocks the links' event loop on a stalled disk, while it must report that stall. A writer thread only shortens the interval.
No design is exact: a socket write and its record are two system calls, and a kill can fall between them.

**Cost:** Up to one fsync for each read.

**Test:** `ByteLedgerTest.neverLosesTotalsThatItHasReported`. `keepsUnreadBytesAfterAKill` shows the open case, and is expected to fail.
