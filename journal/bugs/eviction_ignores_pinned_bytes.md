# Eviction removed more than the budget required

**Found by:** an observation in testing, confirmed with a unit test.

**Symptom:** A hub above `retention.budget_mib` also evicted an aggregate that had just been read, though the older ones sufficed.

**Cause:** The held bytes included pinned revisions, but the bytes that an eviction freed did not.

**Fix:** An aggregate's size includes the segments of its pinned revisions.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `OfflineReadTest.evictionCountsThePinnedCellsThatItRemoves`.
