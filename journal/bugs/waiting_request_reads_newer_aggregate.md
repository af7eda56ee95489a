# A request that waited read an aggregate of a later version

**Found by:** `bench-shard` on three stores, 25 minutes after materialized aggregates were added. No release had it.

**Symptom:** 6 of 634 compared answers were too high by one receipt.

**Cause:** A request holds the change logs from the time of its arrival. While it waited in a cold burst, an aggregate moved to the next
version. The request moved it back with its own logs, which ended earlier, so nothing was subtracted. That revision was kept, and moving it
forward again added the receipt twice. The code checked where a log starts, and not where it ends.

**Fix:** A `SiteSnapshot` has the head version of its logs, and no aggregate moves through versions beyond it. A read first takes the
latest logs of the same incarnation, so it still uses the aggregate.

**What failed on the way:** The differential test created and ran each request in one round, so its logs were always the latest.

**Cost:** None.

**Test:** `MaterializedAggregateTest.requestThatWaitedWhileAnAggregateWasBuiltReadsItAtItsOwnVersion` and
`aggregateDoesNotMoveBackwardThroughALogThatEndsEarlier`. The differential rounds now delay a fifth of their requests.
