# Aggregates by day were up to 100 times larger than estimated

**Found by:** the debug log of `bench-shard --stores 3`, which has each build's estimated and actual size.

**Symptom:** Aggregates that were estimated at 0.4% to 11% of the table's rows had 21% to 43%. They saved nothing, and took memory and
maintenance. The answers were right. This is probably why the budget of nearly every hub was full at 640 sites, but those logs have no sizes.

**Cause:** The sample of a day was the last date of a block. Once a hub has compacted the current date into a segment, that is the day's first few rows, all of one hour.

**Fix:** The sample ends at the last date that has three quarters of the rows of its block's largest. An aggregate's ratio also weighs its parts by their size,
so that a date with few rows no longer distorts it.

**What failed on the way:** The in-process benchmark never showed it, because its current date stays in the change log.

**Test:** `MaterializedAggregateTest.sizeEstimateSamplesAFullDate`, which was off by 93% before. On the same cluster, each aggregate of over 1% was then within twice its estimate, and the largest had 20%.
