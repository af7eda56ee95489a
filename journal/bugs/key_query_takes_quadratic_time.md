# key_query_takes_quadratic_time

In two runs at 640 sites, the same `spending_of_promotion_buyers` timed out after 300 s. The first run left no trace of the cause. In the second, the leader logged the stage `FindKeys`,
and the merge hub the step `RESIDUAL`, with idle workers and no awaited hub.

A key query condenses its keys into ranges with `count(*) FILTER (WHERE is_start) OVER (ORDER BY k)`, and DuckDB takes quadratic time for that form. The keys here were customers of the whole chain. No test had enough keys to show it.

| Keys; one thread, single runs with equal results | 50,000 | 100,000 | 200,000 | 3 million |
| --- | --- | --- | --- | --- |
| `count(*) FILTER`, s | 1.0 | 3.6 | 14.6 | Not run |
| `count(CASE WHEN ... THEN 1 END)`, s | | | 0.15 | 3.2 |

The key query now has the second form, and so has a user's own filtered `count(*)` over a window. That costs nothing.
`ReductionTest.runningCountsHaveNoQuadraticForm` compares both with PostgreSQL and checks their form, since no test may assert a time. It failed without the fix.

**The fix has not run at 640 sites.** A key query with millions of keys still takes seconds at one hub, and its ranges of scattered customers save little.
