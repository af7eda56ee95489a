# From a bound query to fragments

## Problem

Every valid SELECT needs a plan whose site part is an `AggregateDefinition`. The planner shares only equal
definitions, so the many spellings of one question must give the same one, and no fragment may raise an error.

## Choice

Each operator asks its input for keys and partial aggregates (`PartialRequest`), and gets rows that each stand for a
number of original rows (`PartialRows`). With weights, any aggregate can be finished at whichever operator cannot pass
it further down. So eager aggregation below joins, pushing through UNION ALL, keeping failing expressions out of
fragments and the raw-row fallback are one mechanism (`RequestSplit`) rather than four rules.

The other options were rejected on paper, and have no measurements:

| Option | Why not |
| --- | --- |
| Match `Aggregate(Filter(Join...))` patterns | Each new shape falls back to raw rows |
| Keep lookups out of the relation tree | A filter on `sites.region` above a grouped subquery could not reach the fragment |
| One fragment for all calls of an aggregate | `count(DISTINCT customer_id)` would multiply the cells of the sums beside it, and basket counts would make them non-additive |
| A derived source for every site-local subplan | It has no date slices and is shared only with equal subplans. It is used only where a transaction key, such as a receipt, would otherwise cross the link |

## Figures

Single runs on a shared, loaded 32-core machine.

- Parsing, binding and decomposing the 17 regression queries without the cache: 0.4 to 0.5 ms each after 6,800
  compilations, and 1.7 to 1.8 ms over the first 3,400.
- 15,000 random queries against PostgreSQL gave 5 differences. Two were the FULL join below, one an invalid generated
  query, one a tie between equal numerics of different scale, and one the binder merging the grouping keys `x` and
  `round(x)`.
- The 22 TPC-H queries equal PostgreSQL at scale factor 0.01. Their joins of orders with lineitem are cross-site, since
  the queries do not equate the site columns.

## What went wrong

- DuckDB rewrites `date_trunc('week', x) <> '2026-01-01'` to true when the constant is not a Monday, even for a NULL
  `x`. The random generator found it. Wrapping the call in `least(...)` hides it from that rule.
- DuckDB refuses a FULL join anywhere inside a correlated subquery of a residual, even an uncorrelated one.
  `NOT MATERIALIZED` on the reference tables did not help. `FullJoinExpander` uses two LEFT joins instead.
- The null check of `sum(s.quantity * m.x)` was first one conjunct over both inputs of a join. That made `quantity` a
  key and undid the push-down of the sum. The check is now reduced to its leaves before it is pushed.
- Pruning first kept the columns that only a filter reads. Below a window or a limit they became keys.
- Splitting a CASE of 200 branches into filtered measures took 1,830 ms. With a limit of 16 branches it takes 23 ms.
- 18 nested aggregates with a distinct count each did not compile in 4 s, since each level repeats its input. The
  operator limit refuses the query in 236 ms.

## Date bounds from subqueries

`sale_date > (SELECT max(calendar_date) FROM calendar) - 7` made the date a key and fetched every date. A `DateBound` now
carries the subquery to the hub that resolves calendar filters, and the fragment equals that of a constant bound. The
sizes are of the old and new fragments' cells in the site codec, for one store of 400 days and 25,000 lines a day:

| Query over the last 7 days | Before | After |
| --- | --- | --- |
| Net amount by product | 3,697,657 bytes | 49,158 |
| Basket count | 536,081 | 16 |

No benchmark template has such a bound, so the benchmark's totals do not change.

## The expensive templates

In 30 minutes of the mixed workload on 8 such stores with `sharing=full` (117 MB in all), the three largest
distinct-customer templates were charged 25 MB, `top_products` 11 MB, and the three cross-site joins without a bound on
their second input 3.4 MB. One store's (customer, date) cells over 400 days take:

| Columns besides the keys | Bytes |
| --- | --- |
| The row count and four sums, as the planner first bought them | 3,599,639 |
| The row count and one sum | 1,719,968 |
| The row count | 867,385 |
| None | 548,044 |

So the planner now also considers a cover with only the measures that its query needs. Dropping the row count would save
another 37% of those cells, but the change log could no longer maintain them.

## Not done

- Exact top N in rounds. Each site sends all of its products.
- Date slices for derived sources. A receipt can span two dates, so a date filter does not commute with an aggregate
  per receipt unless the site verifies that none does.
- Semi-join reduction from data. In a cross-site join, an input without its own date bound sends all of its keys.
- Windows partitioned by site could run in a derived source, but the window's SQL template is opaque to the analysis.
