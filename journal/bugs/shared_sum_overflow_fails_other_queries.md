# One query's overflowing sum failed the queries that shared its cover

**Found by:** testing of retention.

**Symptom:** After a retained `sum` passed 38 digits, `count(*)` and other sums of that table failed with 22003, also in
later windows.

**Cause:** Updating a cover computes all of its measures and groups. The hub fell back to a fragment's own definition
only for a missing column, and kept the aggregate, so the planner chose it again.

**Fix:** A read whose cover fails with an error of class 22 or 54, or runs out of memory, fetches its own definition on
its own dates, without retention. A retained aggregate whose update fails so is dropped at that site.

**What failed on the way:** nothing.

**Cost:** A query that fails by itself is computed twice, and the others transfer unshared bytes once.

**Test:** `StoreFallbackTest`.
