# A jump of a site's clock emptied its byte ledger

**Found by:** testing of the core.

**Symptom:** After 5 s with a clock 4 hours ahead, no entry named an earlier query. The totals stayed.

**Cause:** Entries expired by the wall clock.

**Fix:** The ledger reads the wall clock once, at its start, and then counts monotonic time.

**What failed on the way:** Nothing.

**Cost:** None. A site that restarts under such a clock still expires its entries, since that looks like a long downtime.

**Test:** `ByteLedgerTest.jumpOfTheWallClockExpiresNoTransfer` fails without the fix. The reproduction passes.
