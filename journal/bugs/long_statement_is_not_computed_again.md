# The lost result of a long statement was not computed again

**Found by:** the project's own records (A8).

**Symptom:** A read got 410 if the SQL exceeded about 128 KiB.

**Cause:** The archive omitted such submissions, to bound the memory of its queue.

**Fix:** The queue is bounded by size instead of by count, and takes any submission.

**What failed on the way:** The other part of A8 is open: a second run of a query without a total order can give other pages. Only a sort in the first run makes them equal, and that would slow every burst.

**Cost:** Long statements use more of the archive, which has a quarter of `history.max_mib`.

**Test:** `CoordinatorRefillTest.lostRowsOfALongStatementAreComputedAgain`.
