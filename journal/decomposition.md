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

## Not done

- Semi-join reduction from data. In a cross-site join, an input without its own date bound sends all of its keys.
- Windows partitioned by site could run in a derived source, but the window's SQL template is opaque to the analysis.
