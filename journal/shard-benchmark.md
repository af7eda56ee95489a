# One benchmark for a shard

## Problem

The comparison with a central DuckDB took five commands and separate pinning, and skipped the check of the answers. Runs at 640
sites take 502 cores. Speed work needs a figure for each target from one machine, for any build.

## Decisions

The alternatives were rejected by reasoning, and not built.

| Choice | Alternative | Why |
| --- | --- | --- |
| Drive the nodes through a launcher's `cluster` commands | Call `LocalCluster` with another launcher | An earlier release must write its own configuration files. |
| Import on all cores, stop, and start each node under `taskset` | Pin the running nodes | A JVM sizes its thread pools at its start. The restart took 15 s for 6 or 7 nodes on 4 cores. |
| One writer for all steps | One replay for each step | A replay restarts the writer, so commits would pause between steps, and the same seed would repeat reference changes that then change nothing. |
| Shorten a period by cutting ordinary traffic at its real rate | `--speed` | Compressed time needs other settings, and raises the commit rate. |
| A burst runs without ordinary traffic, except in `high-load` | One continuous trace | Process CPU time cannot be divided among concurrent queries. The cost is that `between_*` omits the queries that would arrive during a burst. |
| A miss waits for the timeout | Percentiles of answers alone | Refusing the slowest queries must not improve a percentile. |
| The classes use a burst of their own | Split the new burst | The hub would already have answered it. |
| The period ends with its burst | It starts with it | Maintenance that is deferred until a burst is then counted. |
| One DuckDB instance with `threads=1`, and a caller on each core | A process on each core | The callers share one buffer pool, and a caller's thread CPU time is its query's. |

The last choice was checked with 600 queries on 3 stores of 430 days and 1,000 lines, in one run. One caller had a p99 of 3.29 s, and four had
0.84 s. Both took 3.17 s of thread CPU time. The process took 3.95 and 3.71 s, which includes a warm-up of a tenth of the queries.

## A wrong guess

The data first ended yesterday, so that `current_date` would select live sales. That invalidated the cache every day. The workload
shifts its clock expressions to the data's dates instead.

## First figures

Commits 77df4f52 and 09b4237c ran alternately on an otherwise idle machine, with [this command](../docs/performance.md#against-earlier-commits) and `--gap 15`. The second has the redesigned restores, merges, copy barriers and revocations, and no speed work. No query missed, and no compared answer differed.

| Three runs each | 77df4f52 | 09b4237c |
| --- | --- | --- |
| Cold burst, median s | 10.1, 11.0, 12.0 | 10.5, 11.2, 11.0 |
| Cold burst, p99 s | 39.9, 39.7, 44.2 | 37.8, 42.8, 39.5 |
| Third and fourth bursts, median s | 2.72, 2.92, 3.03 | 2.99, 3.07, 3.28 |
| Third and fourth bursts, p99 s | 20.5, 22.3, 20.0 | 21.3, 24.8, 19.1 |
| Their longer planning time, s | 1.21, 1.18, 1.86 | 1.55, 1.23, 1.39 |
| Between bursts, median s | 0.105, 0.114, 0.134 | 0.101, 0.122, 0.154 |
| Between bursts, p99 s | 4.5, 5.9, 6.5 | 7.2, 5.4, 5.6 |
| Site links, MB | 76, 65, 66 | 56, 75, 56 |
| Fourth burst, CPU s at the hub | 43, 44, 44 | 41, 40, 44 |
| The same at the coordinator | 13, 16, 16 | 18, 15, 17 |
| The same at the sites | 176, 182, 179 | 192, 177, 182 |

Every pair of ranges overlaps. The warm median was 5% to 10% higher in each pair, which may be a real cost.

Sites are the bottleneck: in the fourth burst they take three quarters of the CPU time. They read 9 billion rows, of which they stream 0.9 billion from DuckDB, while the hub reads 0.7 to 1.2 billion.

## With materialized aggregates

Commit 77df4f52 was then compared with a4a46325. These are the single runs:

| Three runs each | 77df4f52 | a4a46325 |
| --- | --- | --- |
| Third and fourth bursts, median s | 3.33, 2.92, 2.71 | 0.75, 0.41, 0.49 |
| Their p99, s | 23.7, 20.0, 19.7 | 1.82, 1.96, 1.69 |
| Cold burst, CPU s at the sites | 340, 322, 307 | 167, 151, 152 |
| Cold burst, CPU s at the coordinator | 73, 60, 59 | 44, 39, 40 |
| Fourth burst, CPU s at the hub | 48, 42, 38 | 17, 12, 13 |
| The same at the coordinator | 16, 16, 16 | 6.0, 4.7, 5.5 |
| The same at the sites | 184, 179, 169 | 12, 8.7, 11 |

The cold burst's median has not moved. At 32 stores, the JIT took 38 of the hub's 99 CPU-seconds in that burst.
Summed planning time rose. A burst is now many windows, whose times overlap and include their waits for filters and for the planner, so the sum can exceed the burst's p99.

### 32 stores, on a busy machine

The full form has only run beside other work, at load averages of 70 to 110, so its waits are upper bounds. None of these runs had a miss.

| Third and fourth bursts | Median, s | p99, s | Hub CPU, s | Answers checked |
| --- | --- | --- | --- | --- |
| About 5347be10, `--gap 60` | 3.6, 3.5 | 7.6, 8.7 | 44, 43 | 183, all right |
| 209a4d61, `--gap 70` | 0.84, 2.7 | 5.5, 5.0 | 144, 57 | 344, all right |
| f5ffdd02, `--gap 100`, 6 cores for all sites, stopped after the third | 2.0 | 11.8 | 67 | None |

Every one of these bursts came while the hub was still copying columns. At 209a4d61, the links carried 675 MB in 400 s, and two thirds of the hub's
CPU time between bursts went into arriving columns: 74 of 189 s in `SegmentWriter`, and 39 s in decoding. The hub's resident memory reached 25 GB, with a heap of 19 GiB.
A repeated burst took the hub 39 CPU-seconds and scanned 3.4 billion rows.

### CPU time at 8 stores

Single runs on 6 cores, at load averages of 50 to 200. The second and third shared those cores with differential tests for about half of their time, so their waits mean nothing.
DuckDB ran only in the first, on the same queries, and took 192 s.

| CPU seconds of the hub; of all nodes | New burst | Repetition | Period, extrapolated | Answers checked, all right |
| --- | --- | --- | --- | --- |
| 97f27fce, all columns, hub of 3 cores | 13.3; 21.4 | 7.6; 10.5 | | 180 |
| 46daf814, default settings | 18.3; 31.4 | 9.2; 11.9 | 458 | 218 |
| 77df4f52, default settings | 63; 293 | 53; 248 | 1,109 | 140 |
| ec62da75, all columns, hub of 2 cores with `-Xmx4915m` | 16.0; 23.7 | 8.9; 11.0 | 348 | 218 |

- 77df4f52 refused 1,294 queries of the cold burst and 470 of the new one, so its new burst did less work, and its sites still answered much in the period.
- 46daf814 copied 42 MB of columns in the period's 5 minutes, which the extrapolation counts three times. Of the hub's 77 s in them, decoding those took 18, moved products 14 and builds 10.
- Builds of aggregates took about half of the hub's time during the new percentiles and cross-site joins.
- The hub of 2 cores peaked at 7.7 GB, without a limit on its memory. Ten answers of its cold burst were stale, which took 208 s because it copied every column. It was not tried with 32 stores.

### 32 stores with all templates

One run of each commit, with the command in [performance](../docs/performance.md#one-shard). The first had a profiler on three nodes, and other people's builds and tests disturbed both.
Each compared 258 answers, all right. Between the commits lie [the cost of a row](row-cost.md), [the selection of aggregates](materialized-aggregates.md), and [the order of a burst](fair-scheduling.md).

| | 805af28c | 2355c3f2 |
| --- | --- | --- |
| Cold burst: median, p99, s; the sites' CPU-s | 20, 25.5; 377 | 17, 28; 398 |
| Second burst: median, p99, s; the hub's CPU-s | 0.80, 6.5; 54 | 0.78, 4.6; 41 |
| Third burst | 0.53, 2.4; 33 | 0.29, 4.3; 39 |
| Fourth burst | 0.39, 2.9; 37 | 0.17, 1.8; 24 |
| Another seed | 0.21, 3.1; 32 | 0.19, 1.5; 21 |
| Its repetition | 0.14, 1.35; 18 | 0.34, 1.9; 22 |
| A burst of 10,000, p99, s | 10.1 | 6.7 |
| One-store queries a second; the hub's rows for each | 5,124; 45,000 | 3,494; 105,000 |

- **Three figures became worse, and none was examined.** One-store queries read 2.4 times the rows, which is no noise. The likely cause is that fewer aggregates are built, and only for demand that recurs (c6c0bd44).
  The third burst read 11 billion rows against 2.8. The repetition read fewer rows in more CPU time, perhaps because a version's maintenance fell into it.
- **The cold burst's gain at 5 stores did not appear.** There the planner's search ended early on shared cores. Here the leader has cores of its own.
- At 8 stores, three runs of 0349a2c0 had a warm p99 of 1.2 to 1.4 s, where 3a814aa0 had 0.9 to 1.1 s on another day.

The engine alone takes 12.7 CPU-s for the new burst and 9.2 for its repetition; see [its runs](materialized-aggregates.md#all-templates-at-32-stores).

## Limits

- `one-store` uses HTTP, with two requests and a history entry for each query, so that its answers are checked. The earlier figure of
  1,163 a second used the PostgreSQL protocol. The client took 0.9 ms of CPU time for each query with only the C1 compiler, which would limit its four
  cores to about 4,400 a second. Each step prints the client's CPU time. The client has since become [cheaper](fixed-cost.md).
- A class of 12 or 23 queries takes about a second, in which the hub's maintenance is counted too. Its ratio is noisy.
- Work that a hub does before or after a burst is in the period's CPU time, and not in the burst's.
- Analysts' sessions and viewers start with the trace, so the first gap has fewer queries: 331 in 120 s, against about 525 later.

## Each class, and a period

In the run of [one shard](../docs/performance.md#one-shard), DuckDB took 664 CPU-seconds for the burst of another seed. The rows of the classes come from 8 stores and a hub of 3 cores on a busy machine, at 97f27fce.
[The journal](shard-benchmark.md#cpu-time-at-8-stores) has those runs, and that of the period.

```sh
bin/carpool bench-shard --directory shard --stores 8 --gap 25 --phases cold-burst,later-bursts,new-burst,classes --set retention.materialization=always
bin/carpool bench-shard --directory shard --stores 8 --gap 100 --period 300 --phases cold-burst,later-bursts,new-burst,period
```

| DuckDB's CPU time divided by that of | New burst | Its repetition | Target |
| --- | --- | --- | --- |
| The shard's hub | 32 | **30** | 15, 50 |
| All its nodes, 5 minutes after the start | 22 | 25 | 8, 20 |
| At 8 stores, a hub's roll-ups | 19 | 32 | 1 |
| Its distinct counts | 3.8 | 6.8 | 1 |
| Its 24 percentiles | **0.78** | 2.4 | 1 |
| Its 12 cross-site joins, which take DuckDB 0.1 s | **0.06** | **0.36** | 1 |

The hub's time includes its background work, which was most of it for the new percentiles and joins. The roofline of the shard's 21 s for a new burst is about 3.5 s:
3.4 billion rows at 0.8 ns, and 0.4 ms for each query.

290 cross-site joins of all kinds, on three hubs with 12 stores, took **1.8 times** DuckDB's CPU time at 7ebbad4d, with equal answers. [The journal](exchange-cost.md#joins) has the method.

At 8 stores, a 15-minute period, extrapolated from 5 minutes, took all nodes 458 CPU-seconds against 1,109 at 77df4f52. That is **2.4 times** less, against a target of 4.
A hub of 2 cores with a 4.8 GiB heap served these stores in 7.7 GB of memory. Its warm bursts had a p99 of 3.2 to 6.4 s.
