# The history charged a shared transfer unevenly

**Found by:** testing of the console.

**Symptom:** Three queries that shared a transfer had 0, 0 and 1,214 bytes in the history, and about 615 each in the
ledger.

**Cause:** A query was charged once for each of its fragments on a cover, and only for the hubs that it read. The ledger
divided each site's transfer among all queries of the cover, also those that did not read that site.

**Fix:** Both divide a site's transfer among the queries that read the cover at that site, and a query is charged once
for each site.

**What failed on the way:** A first burst of simple queries did not show the difference. One with several fragments for
each query did.

**Cost:** A query that needs only held dates of a cover can finish before the cover's transfer. Its history then has 0,
while the ledger lists it.

**Test:** `TransferChargesTest`.
