# A coordinator that was rolled back with its marker lost queries

**Found by:** testing of the documented claims.

**Symptom:** With the hubs restarted and the intact coordinator down, two old logs elected a leader. Ids then got 404 or the rows of other queries.

**Cause:** Hubs held the commit mark in memory, and a coordinator trusted its disk after 2 s.

**Fix:** A coordinator whose files are a copy counts as having lost its state, so it votes only after enough peers have reported. For an undeclared image, the hubs' stored commit mark bounds the loss to 200 ms, which is a [limit](../../docs/guarantees.md#a-restored-cluster-waits-for-confirmation).

**What failed on the way:** The commit mark alone, since it trails the log.

**Cost:** See [the design](../restore-confirmation.md).

**Test:** `CoordinatorRestoreTest.rollbackKeepsAQueryThatIsNewerThanTheCommitMark` and `undeclaredImageLosesOnlyQueriesAboveTheCommitMark`.
