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

## A new process

With [segments](site-segments.md), a typical store still took 12 CPU-seconds for a cold burst at 112b7a6f. The test bed was one store of
`bench-shard`'s chain on one core, with a burst of 2,000 `dashboards` queries (about 730 scans of 150 million rows), no commits, and a
load average of 100 to 190. These are single runs, and equal ones differed by up to 15%.

The profile was flat, and the scan kernels had only 2.2 s of it. The decisive experiment was to empty the hub and keep the site's process: the same
scans then took **4.1 and 4.0 s**. So half of the cost was that of a new JVM: 2.1 s of compilers, and 3.2 s in interpreted or profiling code.

| Step, with a warm coordinator | The burst's CPU-s | The start's CPU-s |
| --- | --- | --- |
| Before, with the monthly periods | 8.6 | 12 |
| 1,600 warm-up scans instead of 320, smaller and more varied | 7.1 | 15 |
| The same with 4,800 | 6.2 | 21 |
| 1,600, and the JVM's own C1 thresholds | 5.9 | 16 |
| The same with the JVM's own C2 thresholds, and compile tasks that do not expire | 6.4 | 17 |

A site now runs 2,000 scans, with the JVM's C1 thresholds. That moves work to the start and saves none, which suits a store that is up for weeks. It
costs about 50 MiB at such a store, and the thresholds cost every site's start 0.5 CPU-s.

- **The C2 options above were partly a mistake.** `LoopOptsCount=5` and `LoopMaxUnroll=4` each stop vectorization: a loop that widens or adds integers took 0.33 ns a
  value instead of 0.08. Both are removed; [the full-size store](full-size-store.md) has the gain. Decoding is scalar, and did not change.
- *Class loading and linking*, a guess, were 0.1 s, so an AOT cache does not help here.
- The rest of the gap to 4 s is the first requests through TLS and the spool, the reference columns, the column costs of small tables and a heap that starts at 12 MB.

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

## Fewer scans

At 640 sites a store took 21 CPU-s in the first minute. Its machine was saturated for the first 30 s, at about 14 CPU-s a store; the rest came later, with diffs and column copies. Two of three sampled hubs were saturated too, with a third of their time stolen.
At 32 stores with all templates and commits, the mean was 11.8, and a median store's profile had 9.3:

| Compilers | Scans and their plans | DuckDB and reference columns | Encoding | Collector | Columns | Requests, TLS and other code |
| --- | --- | --- | --- | --- | --- | --- |
| 1.7 | 2.0 | 1.0 | 0.8 | 0.8 | 0.2 | 2.8 |

Diffs and building segments were under 0.1. The roofline is 0.2 s for 150 million rows, plus 0.8 s of arithmetic coding. Nothing stands out, so the number of scans was the first target.

The test bed was `bench-shard` with 5 stores on four cores, where the coordinator lacks CPU time as a new one does at scale. Each row is one run with checked answers, during a build on the same machine. Equal runs differ by up to 15% in CPU time.

| Build | Transfers | Aggregates, MB | CPU-s: sites, hub | p99, s |
| --- | --- | --- | --- | --- |
| With the warm-up below | 7,089 | 5.4 | 91, 48 | 58 |
| And [a price for each transfer](window-search.md#the-price-of-a-transfer) | 6,594 | 5.5 | 84, 42 | 51 |
| Longer windows while the sites are busy, without that price | 7,441 | 5.0 | 87, 48 | 53 |
| Both | 7,316 | 4.9 | 85, 42 | 46 |
| Both, and the search's budget in CPU time (92b74119) | 4,625 | 6.3 | 71, 37 | 39 |

- **The deadline was the cause, and I found it last.** The planner's thread shared its cores with the compilation of the burst, so its 700 ms ended before it had shared much. Scaling the budget by the starvation factor did nothing, since a process's waits for its own threads do not count.
  The price and the longer windows show no gain above the noise without that fix. Their gains with it were not isolated in a cluster. The last build also has other changes of those minutes.
- **It costs bytes:** 1.0 to 1.4 MB more aggregates, although the simulation estimated fewer. That is about 1% of these stores' columns. The longest search took 6.7 s instead of 3, and delays other cold queries.
- **The warm-up now takes a request's path**, starts at 2 million rows, and measures every table's column costs. Alone on one core, a median store went from 9.7 to 7.6 CPU-s under a profiler, on a machine that was 7% faster and with 15% fewer scans. So it gains about a tenth. It costs 3 CPU-s at the start.
- **Subqueries without a base aggregate** now read the segments' rows instead of DuckDB. All SQL scans had taken 0.4 s at the largest store; the gain was not measured.

Alone on one core, without commits or checked answers, that median store took 7.1 CPU-s and the largest 11 to 15.5. **The target of 5 is still missed.**

What failed:

- *Huge pages and `MaxTenuringThreshold=1`.* Page faults fell from 198,000 to 37,000, with the same system and collector time.
- *C2 without uncommon traps*, so that the warm-up's code stays valid. No gain: three quarters of the methods that a burst compiles are new.
- *Less inlining at a hub of 8 cores* was not tried. C2 takes 36 of its 145 CPU-s in the cold burst, a third of it probably for the codec, but under 2 in a third burst, which the limit would slow.
- A store alone in its chain is no model of one among 32: every query reads it, so it had twice the scans.
