# `cluster up` took the retries of a failing copy for progress

**Found by:** testing of the operator's tools.

**Symptom:** A PostgreSQL site's copy always failed at the same row. `cluster up` had not returned after 150 s.

**Cause:** Each retry reported other row counts, and every unseen text counted as progress.

**Fix:** A count is progress only outside the range already seen with the same wording. A long retry after a single failure is thus still awaited.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `ProgressWaitTest.retryWithinEarlierCountsIsNoProgress`.
