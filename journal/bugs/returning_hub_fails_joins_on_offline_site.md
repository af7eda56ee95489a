# A returning hub fails joins on an offline site

**Found by:** the tester of the hubs' last fixes.

**Symptom:** A site and a hub were offline while a price list of 7 MB was rewritten eight times, with heaps of 512 MiB. Once the hub was back, a retained join on that site failed with 08006, although the other hub could answer it.

**Cause:** The hub received the reference tables [without their history](reference_history_fails_joins.md). The join was presumably placed there; that was not traced.

**Fix:** None; it stays open. Before that fix, the query failed with 54000.

**What failed on the way:** Nothing was tried.

**Cost:** None.

**Test:** None.
