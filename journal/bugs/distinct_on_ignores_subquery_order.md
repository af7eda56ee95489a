# `DISTINCT ON` over a sorted subquery kept an arbitrary row

**Found by:** testing of clients.

**Symptom:** `SELECT DISTINCT ON (k) * FROM (SELECT ... ORDER BY k, id DESC) s` did not always return the greatest `id`, as PostgreSQL does without promising it. `row_number() OVER (PARTITION BY k)` differed likewise.

**Cause:** Only an empty `OVER` clause followed the order of its input.

**Fix:** The subquery's sort keys break the ties of `DISTINCT ON`, and order a partitioned window that counts rows and has no `ORDER BY`.

**What failed on the way:** The first test passed without the fix, since it had no site table. The first fix extended [another bug](subquery_order_separates_window_peers.md) to partitioned windows.

**Cost:** Such windows sort by those keys.

**Test:** `DecompositionTest.partitionsKeepTheOrderOfASubquery`.
