# quotient_rewrites_fail_at_their_edges

An independent tester found both by comparing a cluster with PostgreSQL and with the commit before the [rewrites of quotients](../failing-arithmetic.md). Neither was in a release.

| Query | Effect | Cause | Fix |
| --- | --- | --- | --- |
| `WHERE y / nullif(w::numeric * a, 0) > 99999999`, with extreme `w` and `a` | It failed with 22003. | The comparison was rewritten as one with a product of 37 digits, whose cast to the dividend's scale overflowed. | A rewrite that can fail is not used. |
| 60 or 120 columns of `avg(CASE WHEN day = ... THEN x / y END)` on 6,000 rows | 10.4 s against 4.8, and a timeout at 25 s against 16 (one run each, on a busy machine) | Each average became seven calls, and DuckDB's preparation grows faster than their number. | An aggregate that would gain over 100 calls is not rewritten. |

Both forms then transfer their operands, as before the rewrites. With 400 averages, hubs then still grew to 5 GB, which had [another cause](wide_pivot_exhausts_hub_memory.md).

`compared_quotient_with_a_wide_divisor` in `decomposition/quotients.sql`, and `DecompositionTest.widePivotOfQuotientsKeepsItsOperandsAsKeys`, failed without the fixes.
