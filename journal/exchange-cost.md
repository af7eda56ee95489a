# The cost of exchanging distinct counts and joins

## Problem

With all columns held, a later burst on 64 stores and 3 hubs had a p99 of 12 s, against a target of 3 s. At a hub with 32
stores, 65 of a burst's 2,242 fragments return 114 of its 118 million cells. Each exchanged cell then cost about 200 ns to
divide and to run through DuckDB. A join of a few stores' shipments exchanged the deliveries of all stores.

The machine was shared, at load averages of 35 to 210 on 32 threads, and the CPU time of equal runs varied by a quarter.
Nothing here was measured on 20 hubs.

## Distinct counts

`TestingExchangeBenchmark 52 450000` times one hub's 14.4 million synthetic cells, divided for 20 hubs, on one thread. The
first and last rows are three alternating rounds. All totals were equal.

| Option | Dividing, ns a cell | Counting, ns a cell | Bytes a cell |
| --- | --- | --- | --- |
| Sorted cells, counted by DuckDB | 102, 132, 155 | 63, 89, 84 | 1.67 |
| Lists of groups, built with a hash table of the values | 141 | 30 | 1.04 |
| **Lists of groups, built by a radix sort of each partition** | 47, 69, 64 | 23, 30, 29 | 1.04 |

The hash table was expected to take 10 ns a cell. With one group it took 310, probably in cache misses.
The benchmark's lists have 100 partitions, where a hub would use 160.

## The other changes, each by itself

| Change | Gain |
| --- | --- |
| Bloom filters before a join's exchange | Single runs on similar dates, 1.4 million deliveries: 159 to 71 ms against a week of shipments, and 148 to 114 ms against one store format's eight weeks |
| DuckDB's threads from 100,000 cells on an idle hub | Medians of 8 queries, not alternated: 505 to 138 ms for percentiles of baskets, and 176 to 79 ms for a ranking of products by region |
| No dense table for a number key with over 16 coded tuples, no hashing of rejected rows, and fewer copies in the encoder | Fragments of distinct counts and percentiles, one run side by side: 170 to 146 GB allocated, and 5% less CPU |
| A hashed scan's rank depends on its filter | Within the noise. The work done before the p99 is now 4% above that of a perfect order. |
| Corrections list their rows without a bitmap | Finding the rows fell from 5.6% to 3.1% of the samples, in one profile each. |
| Distinct counts in Java from 250,000 cells, and on one hub | Not measured by itself |
| A heap of 60% of the machine, half of it for the pool | Not measured. With 16 GB and a pool of 60%, a hub of the 64-store cluster had an evacuation failure and a full collection. |

## Result: the target was missed

Commit b5f73f3 against 84262d6, alternately. The cluster had 8 stores with 98 million rows, 2 hubs, and 12 cores for all nodes.
`hub.min_partitioned_cells` was 300,000, in proportion to the data. Each run followed a restart and a warm-up.

| Workload | Measure | Before | After |
| --- | --- | --- | --- |
| 335 queries about customers and cross-site joins, at once | p99, s | 8.4, 7.6, 7.2 | 6.7, 6.0, 4.7 |
| | Hub CPU, s | 78, 75, 66 | 64, 54, 42 |
| Three later bursts of 2,000 queries | p99, s | 4.3, 3.8, 4.1 | 3.6, 4.4, 4.4 |
| | Hub CPU, s | 114, 115, 123 | 102, 115, 125 |
| The engine's benchmark with 32 stores: the second burst's fragments | p99, s | 3.5, 3.5, 4.8 | 3.3, 4.3, 4.7 |
| | CPU, s | 47, 48, 58 | 44, 56, 58 |

So whole bursts show no gain. With 4 stores a hub, the exchange was only 14% of the hubs' samples, and fixed costs dominate.
The exchange grows with the stores, so a larger gain is expected at 32, but was not measured.

Fragments alone still take about 6 s of a hub's 8 cores, and their profile is flat: 29% builds summaries, 15% corrects them
for changed products, about 20% hashes and encodes large results, and 13% collects garbage.

## What failed

| Attempt | Outcome |
| --- | --- |
| Dividing rows by their number key before hashing, in the commit "Try counting rows by a number key in small partitions" | 14.9 to 13.3 CPU-seconds for a burst's distinct counts and percentiles, which is 3% of the burst. Removed. |
| G1 regions of 32 MiB | Collection stayed at 13% to 14% of a burst. |
| Marking from a fixed 72% of the heap | Far fewer marking cycles, but evacuation failures in the burst |
| A heap of 22 GB with a larger pool, and a tenuring threshold of 2 | 3.1 to 2.9 billion rows scanned, and the same share for collection |

## Not built

- Writing the lists of groups directly from the scan. By estimate it saves 7 CPU-seconds of a burst, nearly all in the 20
  slowest queries, which lie beyond the p99.
- Reusing a repeated query's result for unchanged dates, caching the SQL path, and building a narrow view from a wider one.
- Small residuals without DuckDB. One with under 2,000 cells takes 4.4 ms, and a burst runs about 1,000 on all hubs together.

## At 640 sites

In five hubs' profiles of the third burst, partitioning took 2.3%, the steps 3.3%, and messages with their compression about 9%. Scans and their maintenance took 71%.
Between bursts, steps in DuckDB took 3% to 4.5%. So removing the whole exchange would gain under a sixth.

**Keeping partitions or steps between versions was not built.** The cache of residuals answered only 1% to 4% of the queries at four hubs, although over half of a later burst's texts are repeated.
Stores correct old receipts and products move, so some part of a chain-wide query nearly always changes within 15 minutes, and a hash partition has a share of every part.
The run does not separate this from repeated queries that get another merge hub.

### Joins

Three hubs held the deliveries, shipments and stock of 12 stores and 2 warehouses, without commits, on two shared cores. 290 joins ran one at a time, after 242 others.
Every answer equalled DuckDB's, which had native tables and one thread. One run of each build; the machine was busier for the second, which also has half an hour of other commits.

| CPU time for each query without the JIT compiler, ms | Before | 7ebbad4d | DuckDB, in the two runs |
| --- | --- | --- | --- |
| `lead_time_of_supplier` | 117 | 82 | 9, 14 |
| `fill_rate_by_warehouse` | 105 | 71 | 31, 34 |
| `in_transit_by_department` | 81 | 60 | 84, 125 |
| `explore_fill_rate` | 889 | 753 | 260, 300 |
| All eleven kinds, s | 103 | 87 | 42, 48 |

| Change | Share of the hubs' samples |
| --- | --- |
| Join keys that fill 70% of their range restrict the scan by that range, and a fragment is hashed and weighed once instead of for each split | The scans with their cache of chunks: 13.0% to 10.1% |
| A Bloom filter is skipped where 32 sampled rows pass, a chunk that keeps 70% of its rows is not encoded again, and the hash loop has no type test | Partitioning: 12.1% to 7.9% |
| The encoder multiplies by a common divisor's inverse, instead of dividing | Under 1% before; not measured |

The first two changes can each let 43% more rows through, to a scan's output or over the backbone. None adds bytes on site links, memory or disk.

**Joins still cost 1.8 times DuckDB's CPU time**, which is the roofline that we have for them, and 3 to 11 times for the smallest. Those figures include three idle hubs' heartbeats.
The profile is flat: the join and its aggregate take 15%, the scans 10%, and encoding, compressing and decoding about 20%, since a row is encoded twice on its way to a partition.
The next step is to let the scan write the partitions, and to leave a join on the site column at the hub that holds the site.
