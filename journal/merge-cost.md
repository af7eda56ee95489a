# The cost of merging, and the order of a hub's work

## Problem

On 64 stores and 3 hubs of 8 cores, with all columns held, a burst of 2,000 queries had a median of 5.5 s and a p99 of
12.3 s. DuckDB took about 45 of each hub's 130 CPU-seconds. Even the cheapest templates had answers that waited 8 to 10 s.

## Residuals

The parts of one later burst on 8 stores and 4 hubs were saved, and its residuals run again on one thread. Inputs from 3 or
more hubs were repeated 5 times. That resembles 20 hubs for products and amounts, but adds no new customers or shipments,
and multiplies the matches of a join. The build that saved the parts dropped some cells of large joins.

CPU-seconds, in one run of each version side by side. The hash of all answers was equal.

| Templates | Queries | Before | After | Change that applies |
| --- | --- | --- | --- | --- |
| All | 2,000 | 54.7 | 39.7 | |
| Under 5,000 cells | 1,776 | 8.4 | 8.4 | |
| `basket_value_percentiles` | 10 | 9.1 | 1.3 | Group the hubs' cells before the window sorts them; also texts |
| `explore_customers`, `customers_by_region` | 65 | 10.7 | 5.9 | Texts: one native call for each distinct text of a vector, not for each row |
| `top_products_per_region` | 12 | 1.6 | 0.9 | Texts |
| `explore_fill_rate`, `fill_rate_by_warehouse` | 13 | 13.2 | 13.3 | |
| `supplier_products`, `top_products` | 62 | 3.1 | 3.0 | |

Wrong guesses: product names are not keys of cells, and text formatting already runs after the `LIMIT`. Looking names up after
the grouping would save part of the last row, which 20 hubs share, so it was not built.

## Partitions

Bytes for each cell, in 20 partitions:

| Cells | Not partitioned | Sorted by the key | Also without unread columns |
| --- | --- | --- | --- |
| 3.5 million, week and customer | 3.76 | 2.49 | 1.71 |
| 0.5 million, region and customer | 4.42 | 3.66 | 2.57 |
| 1.4 million delivery lines; a composite key is not sorted | 2.42 | 3.32 | 3.32 |

Dividing costs about 80 to 290 ns a cell, as much as the residual itself. A hub now has up to 8 partitions of about a million
cells, so that they run on single workers instead of DuckDB's own threads. That was not measured by itself.

Subqueries with a correlated equality, `IN` and full joins are partitioned too. Otherwise one hub would receive every delivery
line of a `NOT EXISTS`.

## Order

A task was ranked by its own submission time, so a residual queued behind the scans that were submitted before it. It is now
ranked by its window's arrival, and a scan's cost includes its estimated cells.

This test did not show a gain. It had 4 hubs of 2 cores, one restart and two warm-up bursts for each version, and a load
average of 68 to 162 on the machine's 32 cores:

| Three later bursts | Median, s | p99, s | CPU-seconds of the hubs |
| --- | --- | --- | --- |
| Before, partitioning from 4 million cells | 4.1, 3.5, 2.7 | 8.7, 8.1, 5.8 | 63, 61, 48 |
| 91f6b9c, partitioning from 1 million | 4.6, 3.8, 2.1 | 7.1, 10.7, 4.9 | 69, 78, 51 |

The further partitioned merges are the suspected cause of the higher CPU time, so the threshold became 2 million cells, above
which a residual no longer runs on one thread. That value was not measured.

## Another user during an overload

The test was `excess_load.py` with shorter phases, on 2 small stores. Three coordinators shared 4 cores, and all other nodes 2.
The light user sent `EXPLAIN ANALYZE`, which splits its wait, and adds a second statement to it. Each version ran once, at a
load average of 54 to 96.

The first guess was that this user waits for a burst's running tasks. With further threads for it, it still waited. A profile
showed 46% of the hub's samples on virtual threads, mostly reading fragments and planning their scans. Those threads have no
priorities, so each call to the hub queued behind them. Scans are now planned on the workers.

| Median and p90, ms | No overload | Planned on virtual threads | Planned on workers |
| --- | --- | --- | --- |
| Submission | 11, 16 | 92, 166 | 78, 144 |
| Waiting for parts | 10, 32 | 145, 560 | 20, 60 |
| Residual | 10, 20 | 50, 179 | 23, 47 |
| Leader, calls to hubs and storing the result | 25, 51 | 399, 914 | 92, 254 |
| Commit and read | 9, 16 | 90, 199 | 76, 138 |
| Whole | 70, 122 | 860, 1,767 | 325, 543 |
| Whole, p99 | 244 | 2,706 | 977 |

That still misses twice the normal p99. Most of the rest is outside the hubs. Every coordinator compiles every query, which was
about three quarters of their samples. Pauses for garbage collection reached 0.2 s on a coordinator and 0.4 s on a hub.
