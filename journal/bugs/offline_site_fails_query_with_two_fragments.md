# Two retained aggregates have no common version while a site is offline

**Found by:** the core tester.

**Symptom:** A query with two aggregates was answered. One of them was then read at six later versions, and the site went offline. Each aggregate alone was answered, but the query failed with 08006.

**Cause:** A hub keeps four revisions of an aggregate, and dropped the oldest first. The change log leads back to earlier versions, but it starts only at an aggregate's second revision.

**Fix:** An additive aggregate keeps its first revision. The bug stays open for aggregates that the log cannot restore, such as `max`, and for versions between the first revision and the start of a trimmed log.

**What failed on the way:** Keeping every revision at which another aggregate ends was rejected: almost every version is the last of some aggregate that was read once, so it has no bound. Retained columns serve every version, and do not have the problem.

**Cost:** An additive aggregate has three recent revisions instead of four.

**Test:** `OfflineReadTest.sumStaysReadableAtTheVersionOfAnotherAggregate` fails without the fix, and the tester's script passes. `maximumStaysReadableAtTheVersionOfAnotherAggregate` is expected to fail.
