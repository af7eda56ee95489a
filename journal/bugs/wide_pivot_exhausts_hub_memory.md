# A pivot of hundreds of averages took a hub 5 GB

**Found by:** an independent tester of the [rewrites of quotients](quotient_rewrites_fail_at_their_edges.md).

**Symptom:** 400 columns of `avg(CASE WHEN day = ... THEN x / y END)` on 6,000 rows grew hubs with heaps of 1 GiB to 5 GB, and did not finish.

**Cause:** Each call whose operand is a key had its own branch of a union, and each branch has a column for the operands of all others. So the residual grew with the square of the calls:
208 KB of SQL for 30, and 881 KB for 64, which already exhausted DuckDB's 768 MiB. Pivots of distinct counts and percentiles had the same plan.

**Fix:** Above 32 branches, the calls that read the same columns share one. If over 100 remain, as with percentiles, the residual aggregates the input's rows.
The residual of the 400 averages has 501 KB, and ran in 2.4 s in DuckDB alone, without raising the peak memory that its compilation had left.

**What failed on the way:** The first record blamed DuckDB's preparation, which takes 0.3 s. Aggregating the rows from 33 branches on was rejected, since 40 distinct counts of different columns would then transfer every row.

**Cost:** A merged branch applies its calls' filters at the hub, so it can read dates and rows that none of them selects. Between 33 and 100 branches that cannot merge, the residual is still quadratic.

**Test:** `DecompositionTest.residualOfAWidePivotGrowsLinearly`, which failed without the fix.
