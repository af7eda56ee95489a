# A cold burst at a one-core store

## Problem

At 640 sites, a cold burst of 2,000 queries waited for the largest store, which spent 65 CPU-seconds on 1.4 MB.

The test bed was `generate --stores 4 --warehouses 1 --days 430 --products 40000 --lines-per-day 50000 --largest-store 2.5`,
whose largest store has 54 million sales rows. That store ran on one core from its start. The other nodes and
`replay --workload cold-burst` shared seven, except that the three small stores ran elsewhere from the last step on.
The load average of the whole machine was 35 to 200, which also inflates CPU
times. All figures are single runs, most of them under a sampling profiler and with debug logging.

The store received about 1,200 scans and used 73 CPU-seconds:

| Cost | Seconds |
| --- | --- |
| Streaming about 200 million rows out of DuckDB, and coding their keys | 12.4 |
| Aggregating rows, and cells | 7.6, 6.4 |
| JIT compilation | 10.1 |
| Sorting and encoding | 7.4 |
| Scans in SQL, mostly per-receipt subqueries | 6.3 |
| Garbage collection | 4.9 |
| Diffs, since the burst outlasted several versions | 4.8 |
| Requests and TLS; reference columns; column costs | 3.3; 1.2; 0.9 |

**Roofline.** The scans visit about 0.9 billion rows and cells. At 1.5 ns each, which is the memory bandwidth, that is 1.4 s.
Arithmetic coding of 13 MB at an assumed 10 ns a bit adds 1 s. So the store was about 30 times above it.

## Changes

Each step includes those before it. The last column gives what each change gained in its own part of the profile.

| Step | Store's CPU | Median, p99 | MB on all links | By itself |
| --- | --- | --- | --- | --- |
| Before | 73 s | 32 s, 69 s | 38.1 | |
| Row cache; distinct values by ranges of dates; radix sort in Java; queue by CPU time | 53 s | 29 s, 53 s | 36.6 | Streaming 12.4 to 1.2 s; distinct counts 5.4 to 2.1 s; sorting and encoding 7.4 to 5.1 s |
| Warm-up scans and C2 options; a larger heap while busy; column costs in advance; pauses on one core | 41 s | 21 s, 38 s | 34.4 | Compilers 10.0 to 3.1 s; collector 3.7 to 2.0 s; column costs 1.3 to 0 s |
| 16 blocks for each target in turn; shorter passes; subqueries through the engine; one order of reference copies | 33 s | 17 s, 29 s | 31.3 | Aggregation 13.1 to 8.9 s, with changes to the engine's hash tables; SQL 4.4 to 3.3 s; the hub's encoding of reference columns 4.0 to 2.4 s |

No change alters a plan or a codec. The bytes fell because a shorter burst has fewer diffs and background copies before it
ends. Sending each subquery's aggregate adds to the requests, by less than the 0.87 to 0.94 MB over which the sites'
received bytes varied. The store's start rose from 17 to 27 CPU-seconds.

Without the profiler, a later build took 35 CPU-seconds, with a median of 16 s, a p99 of 28 s and 36.5 MB. Its hub took more
columns in place of aggregates. The first burst of the `mixed` workload has longer ranges: 50 CPU-seconds, 17 s and 40 s.
The targets of 8 s and 20 s are missed on this machine. The hub and the coordinator, which had just started, used another
165 to 220 CPU-seconds on their seven cores.

- **Columns, not blocks, are the unit of a read.** So all scans of a table can share one cache and one pass, whatever their keys.
- **The row cache is valid by date.** MIN, MAX and distinct counts cannot take signed corrections, but commits touch few dates.
- **The order within a pass mattered more than its loops.** With 200 targets taking turns on 16,384 rows, each found its
  160 kB code map evicted. Filtering fell from 2.6 s to about 0.8 s.
- **Sites copied reference columns in the order of arrival.** Each column is encoded given the earlier ones, so the hub
  encoded it again for each order.
- **C2 options**, at three average stores of one run: 7.8 s with the defaults, 4.0 s with less inlining, and 5.1 s with fewer
  loop optimizations and no escape analysis. Escape analysis stays on. The stores had different scans, so the effect on
  the compiled code's speed is not isolated.
- **An idle site** with little data takes 141 to 146 MiB, up from 139 to 143.

## What failed, or was left

- *Summing a pre-aggregate over the dates that several scans share, once.* Built and removed. The burst has so many different
  ranges that its log bounds the gain at a quarter of those scans' input, and the profile showed none.
- *Fewer, wider transfers.* A scan cost four times higher gives a third fewer transfers for a third more bytes
  ([window-search.md](window-search.md)). Not changed.
- *The codec's plan search is the encoder's cost.* It is under a fifth. Most is the arithmetic coding of about 25 sets of customers.
- *The queue's order decides the median.* Only in part: the store received its requests over 10 s, behind a coordinator
  and a hub that had just started, and behind nine reference columns of one table, copied in turn.
- A diff after a product moves still reads its pre-aggregate at both versions.

## The planner

Three windows of 100, 1,000 and 900 queries at 640 sites, in a new JVM with 8 cores, at a load average of 23, or 90 in the last run:

| | Compile | Plan |
| --- | --- | --- |
| Without `WarmUp` | 2.3 s, 2.0 s | 1.13 s, 1.10 s |
| With it, for 24 CPU-seconds | 1.05 s, 0.96 s | 0.76 s, 0.83 s |

So `WarmUp` stays. Testing each attribute once for each candidate, and estimating only the unions that can win, gave the same
plan, and no gain that was measurable at a load average of 70. The same holds for skipping the join placement of fragments
whose columns are held: 2,000 such queries take 0.2 to 0.35 s in a new planner either way. A window of such fragments no longer
rebuilds the index of retained aggregates.
