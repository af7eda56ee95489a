# One bit resets a site's byte ledger

**Found by:** testing of durability

**Symptom:** All totals silently started at 0, and transfer ids were used again. A damaged first sector prevented the
start.

**Cause:** Any damaged frame counted as the torn end of the file, and the first byte had no checksum.

**Fix:** The reader skips to the next intact frame, and a compacted file holds the totals twice. The site starts in any
case, and warns. If no frame is left, ids continue from the clock.

**What failed on the way:** Nothing.

**Cost:** The transfers of a damaged frame are listed under a null id.

**Test:** `ByteLedgerTest.keepsItsTotalsWhicheverByteIsDamaged`, and `reportsAFileWithoutAnIntactUpdate`, which replaces
a test that expected a refused start.
