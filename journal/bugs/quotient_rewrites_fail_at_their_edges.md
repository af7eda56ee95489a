# quotient_rewrites_fail_at_their_edges

An independent tester found both by comparing a cluster with PostgreSQL and with the commit before the [rewrites of quotients](../failing-arithmetic.md). Neither was in a release.

| Query | Effect | Cause | Fix |
| --- | --- | --- | --- |
| `WHERE y / nullif(w::numeric * a, 0) > 99999999`, with extreme `w` and `a` | It failed with 22003. | The comparison was rewritten as one with a product of 37 digits, whose cast to the dividend's scale overflowed. | A rewrite that can fail is not used. |
| 60 or 120 columns of `avg(CASE WHEN day = ... THEN x / y END)` on 6,000 rows | 10.4 s against 4.8, and a timeout at 25 s against 16 (one run each, on a busy machine) | Each average became seven calls, and DuckDB's preparation grows faster than their number. | An aggregate that would gain over 100 calls is not rewritten. |

Both forms then transfer their operands, as before the rewrites. So a pivot of over 20 averages of quotients is still costly on many rows.
With 400 of them, two hubs with heaps of 1 GiB grew to 5 GB while DuckDB prepared the statement. The earlier commit did not finish that query either, and it was not tried again.

`compared_quotient_with_a_wide_divisor` in `decomposition/quotients.sql`, and `DecompositionTest.widePivotOfQuotientsKeepsItsOperandsAsKeys`, failed without the fixes.
