# A store's catch-up exceeds a quarter of its first copy

**Found by:** the `long-outage` fault scenario.

**Symptom:** After an outage of a scaled 4 hours, a store sent 53% of what it had sent before, and 28% in a run of commit 34cea6a. The limit is 25%.

**Cause:** The scenario counts every transfer after the cut. Of the 66 kB in the second run, 37 kB were one transfer at the first new version. The ledger does not name a transfer's kind, but that size matches 120 s of the change log, which took 10 kB in the following 30 s. Another 13 kB served a query that had waited for the store, and the other 37 transfers had under 1 kB each. No column was sent again. So the outage's own changes were about 15%.

**Fix:** None, so the miss stays open. A query that no retained data serves needs its transfer with or without an outage, and its size is independent of the first copy's. Only failing such queries, or a smaller encoding, would meet the limit.

**What failed on the way:** The ledger was searched for a repeated transfer, and none was found.

**Cost:** None.

**Test:** `OfflineReadTest` checks that retained data catches up for under a quarter, and that a waiting query adds only its own first transfer.
`catchUpWithAWaitingQueryCostsUnderAQuarterOfTheFirstCopy` is expected to fail. It has the promise's own measure, which only fetching unasked data could meet there.
