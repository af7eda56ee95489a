# A workload that shows whether retention converges

All figures are single runs on a shared machine whose load average was 14 to 260. The byte counts stand; the waits mean little.

## The problem

The first workload had 77 fixed templates over mostly recent dates, and every burst repeated the same panels. A few wide aggregates answered all of it, so bytes seemed to converge. On a workload that was written without sight of the product, they did not.

## The design

It was written without reading the planner or the hub.

| Option | Why or why not |
| --- | --- |
| More fixed templates | A finite list is covered by finitely many aggregates, which is the defect. Only 8 were added. |
| A random SQL grammar | Consecutive queries would be unrelated, and most would be queries that nobody asks. Not built. |
| Sessions that edit a query (chosen) | A template lists the keys, measures and filters of a subject. Each step changes one of them, or the dates. Panels are drawn the same way. |

Eight hours have 199,621 queries and 86,389 distinct texts; the first hour has 24,500 and 12,575.
The trace is generated in steps of 15 minutes from one random sequence, so the first hour of a long run can be compared with a one-hour run of `none`.

Two choices make it easier than it could be. 88% of the sessions limit distinct counts and percentiles to 31 days, and no grouping exceeds about 400,000 groups.

The extended group has its own 30 templates. It was named `held-out` until a final measurement used it; the name does not enter the trace.

The present held-out group has 30 templates and 20 panels on 6 pages, with its own fields. A model wrote it from the schema and the other groups, without reading the engine.
In an hour of `dashboards` at seed 7, 85.5% of its queries are roll-ups, 11.6% distinct counts, 2.4% percentiles and 0.5% cross-site joins; `extended` has 84.1%, 12.9%, 2.4% and 0.6%.
A tiny cluster answered 982 queries of all 50 kinds. Two differed from the oracle, since DuckDB's `percentile_cont` keeps a decimal's scale and PostgreSQL's does not. With a cast, those templates agree. One panel had no rows on that data.

## Commit 0ee5987 does not converge

4 stores and a warehouse (49.8 million rows), 1 coordinator and 2 hubs on 8 shared cores, with the sources committing.

```sh
carpool generate --directory data --stores 4 --warehouses 1 --products 40000 --lines-per-day 25000 --days 430
carpool replay ... --rate 6250 --duration 18000 --speed 12 --skip-check   # sharing=full, snapshot.interval_ms=833
carpool replay ... --rate 6250 --duration 3600 --speed 8 --skip-check     # sharing=none, snapshot.interval_ms=1250
```

| After hour | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| `full`, MB in both directions | 30.1 | 53.8 | 90.4 | 116.2 | 140.7 |
| In that hour | 30.1 | 23.7 | 36.6 | 25.8 | 24.5 |
| Bytes per source row | 0.61 | 1.08 | 1.82 | 2.34 | 2.83 |
| `none`, MB | 54.9 | | | | |

All 31,130 and 6,123 queries were answered, none stale. The fifth hour costs as much as the second. Extrapolated, `full` passes a central copy of 3.4 bytes a row in the seventh hour.
`explore_sales` caused 48 MB and `explore_customers` 45 MB: distinct customers and baskets by product attributes are nearly the raw rows.
Under `none`, 18 joins of shipments with deliveries over months caused 13% of the bytes.

This is a quarter of the peak rate, where `full` saves only a factor of 1.8 in the first hour. The first attempt, the whole rate at speed 15, collapsed: 104 queries a second arrived, about 50 were answered, and then almost none, with 3,428 refused within three minutes.

## The second schema

A hotel group with three fact tables and integer date keys. It has no live writer, so DuckDB statements generate it. With 4 hotels (7.2 million rows) and 503 queries (`--rate 500 --speed 90`), a build from shortly before commit f917f92 moved 1.04 MB with `none` and 1.24 MB with `full`. Every answer was right.

## The cost of the check

A sample now always has an answer of every template and class, since a uniform sample small enough to run misses the rare templates, which are the complex ones.
These times are for histories with real commits and queries but placeholder answers, on 8 shared cores, generation included.

| Chain | Options | Answers | Time |
| --- | --- | --- | --- |
| 24 stores, one hour | `--sample 0.002` | 122 | 92 s |
| 640 sites, 1,000 s | `--sample 0.002 --max-rows 600000000` | 98, of every template but `customers_by_private_label`, which did not fit | 263 s |

## Separate machines

The first run of `bench/distributed` (4 one-core stores, a warehouse, 2 hubs, MTU 1500, speed 2) found two faults that no run on one machine had shown.

- No hub or site started. A class from an AOT cache has no code source when the directory in which the cache was trained is absent, and DuckDB finds its library through that. A copy on the building machine hides this. The launcher now sets `java.library.path`.
- At commit f917f92, the diff thread of two stores blocked for good inside a streaming DuckDB query. 348 queries timed out and 4,043 were refused. The 98 sampled answers were right.

The sites' interfaces counted 114.6% of the bytes that the ledgers had as sent, with packet headers, retransmissions and the HTTPS replies to the replay included.
The counters come from the nodes' `/metrics`, so that one command can read all machines without a second server on each.

## Dashboards

At 640 sites, the slowest queries of warm bursts were of kinds that `mixed` lacks: the last hours by a timestamp alone, periods side by side, and a year by two attributes. `--workload dashboards` adds them, in pages.
Six traces of the other workloads, at three rates, are byte for byte those of commit 77df4f52.

### The clock

| Option | Why or why not |
| --- | --- |
| Generate the data up to the real yesterday | Weekdays, seasons and "month to date" would differ between runs, and a 200 GB store would expire each night. Not built. |
| Fake the nodes' clocks | It needs libfaketime on every machine, in the measured processes. Not built. |
| Literals that follow the trace's time | The product would never see a clock function, and each refresh would be a new text. Not built. |
| Shift the calls by an offset that the replay computes (chosen) | It needs nothing from the cluster, so it runs on earlier releases. The trace keeps marked literals, so the baselines and the simulator read it unchanged, with a stopped clock. |

The first version took the offset from the start of the trace. That is wrong when several traces run over one live writer, so it now comes from the writer's start.

The HTTP API does not return a query's `now()`. The check tries each second between the scheduled time and the acknowledgement. That alone would accept a bound that is a few seconds old, so the panels also return the second of `now()`, which fixes it.
An empty answer has no such column, and is checked only against the interval.

The sampled check knew only bounds on `sale_date`, so a panel of three hours would have needed the whole history. It now derives days from bounds on `sold_at`.

With last year only in pages and sessions, 14% of the queries read it and 1.7% several years. Moving a fifth of the single panels back by a year, and one more panel on a store page, gave 17% and 3.1%.
The default "today" is 31 December, so "year to date" and "month to date" have their greatest lengths.

### Checks

4 stores and a warehouse with 800 days (1 million rows), 2 hubs, sources committing, every answer compared. None was wrong.

| Nodes | Trace | Answers |
| --- | --- | --- |
| 77df4f52 | `--rate 8000 --duration 1000 --speed 25`; the four cores refused another 682 queries | 2,002 |
| 77df4f52 | Page panels at speed 1, across a midnight set with libfaketime | 700 |
| 4f9c3ee2 | `--rate 10000 --duration 130 --seed 2` | 940 |
| 4f9c3ee2 | `--templates extended` (then named `held-out`), whose waits were not read | 1,351 |

In the first run, 7% of the page panels selected no row. Of 148 texts with `current_date` that were answered at several versions, 127 had changing answers.
