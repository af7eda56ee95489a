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

The held-out group has its own 30 templates. Its answers have been checked on small data; its bytes have not been looked at.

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
