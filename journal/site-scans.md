# Scans and cell diffs at a site

Single runs on a shared, busy 32-core machine. [Segments](site-segments.md) have since replaced the shared passes and the pre-aggregates.

## Diffs of MIN, MAX and distinct counts

**Problem.** Signed rows cannot maintain these measures, so the site sends replacement cells for each version. The first
implementation recomputed the affected dates at both versions, or everything if the date is not a key.

10 million rows over 400 days, 40,000 products, one DuckDB thread. Milliseconds for one diff:

| Definition | Change | Recompute both versions | Cached cells and affected rows |
| --- | --- | --- | --- |
| MAX by category | one new receipt | 1,520 | 40 |
| MAX by category | one product moves | 1,593 | 154 |
| Distinct receipts by category | one new receipt | 7,720 | 76 |
| Distinct receipts by category | one product moves | 9,098 | 257 |

The site now caches such cells (16 MiB in all). A distinct count changes only by the rows that share a counted value with
an affected row, and an extremum needs a scan only when its row is removed. The first diff of a definition fills the
cache, and took 528 and 3,077 ms. With the date as a key there is no cache: MAX by date and category takes 30 ms after a
new receipt, and 540 to 980 ms after a product moves, since that affects many dates.

Verifying that a receipt has one date adds about 400 ms to the first scan. A later diff takes 28 ms, including the check
of the changed receipts.

## Shared scans: first judged not worthwhile

**Idea.** When many requests read the same rows, aggregate them once by the columns that they use, and roll each request
up from that.

A synthetic batch made it look worthwhile: 40 similar definitions over all 10 million rows took 6.2 s. But the planner
merges such definitions before they reach a site. In a burst of 500 random roll-ups with `sharing=window`, a site of 5
million rows ran 327 scans in 19.5 s:

| Scans | Count | Seconds | Could a shared pass help? |
| --- | --- | --- | --- |
| Distinct counts | 63 | 7.6 | No: the finest aggregate would include the receipt |
| Others with results above 20 kB | 20 | 4.9 | Little: grouping and encoding the output remain |
| Others, of fewer than 28 days | 107 | 1.7 | No: they take a query's fixed 14 ms |
| Others, of 28 days or more | 137 | 5.3 | Down to 14 ms each, so by at most 3.4 s |

That bounds the gain at 17%, before the cost of building the shared aggregates. Equal requests do share one computation.
The balance changes on a site of billions of rows, where the fixed cost is negligible; that case is not measured.

## Shared scans in DuckDB: built, then replaced

That judgement was wrong for the generator's data. The planner merges requests only where that saves bytes, so a cold
burst of 2,000 sent a store 976 scans, 972 of them at one version. They read 35,422 days in all, or 88 times the table.
Two thirds of the time went to scans by date and a few product attributes.

Scans of one version now share finer aggregates, which are dropped with the last of them. Keeping the aggregates across
versions would also help isolated scans, but needs maintenance under commits and reference changes, and was not built.

CPU time of all site processes for `bin/carpool replay --workload cold-burst --sample 0`, from fresh JVMs, at a load
average of 140 to 290 on 32 cores:

| Version | Stores | Before | After |
| --- | --- | --- | --- |
| Keys added while the aggregate stays small | 8 | 454 s | 410 s |
| Keys added only for an estimated gain; inner joins kept as a predicate | 2 | 139 s | 113 s; 140 s in a later run |

The first version built aggregates of up to nine keys, and turned `product IS NOT NULL` into a key so that one aggregate
could serve scans with and without the join. After the resulting outer join DuckDB takes 78 ns a row rather than 31 to
45. In the second version, scans of one store that join fell from 1,033 to 302, for 19 passes.

Those runs differ in load, so two clusters then ran side by side, with and without sharing and with one DuckDB thread a
site. CPU time of the scan threads of the two stores, one run each at a load average of about 300:

| Burst | Separate scans | Shared scans |
| --- | --- | --- |
| One long-lived snapshot, no commits; about 1,370 scans a store on both sides | 42.9 s, 61.9 s | 37.3 s, 39.0 s |
| Snapshots of 10 s with commits, which the starved cluster took 2 minutes to answer | 39.6 s, 48.5 s | 42.8 s, 52.0 s |

Admission refused some queries in each of these runs (16 and 891, then 160 and 147). So sharing saves 13% to 37% in the
first case, and costs 8% in the second, probably because each version repeats the passes. That is far less than the 88
table reads suggest. Passes took 22 s of a store's statement time, and four wide ones over a whole year took 12 s of
that. A higher `BUILD_COST_IN_SCANS`, or integer codes for looked-up keys (19 ns a row), is the next thing to try.

What remains at a site: about 11 s of JIT compilation in a fresh JVM, the fixed cost of 1,500 statements, distinct
counts, and scans by product, whose aggregate would be too large.

## Shared passes in Java, and pre-aggregates

All runs below had one hub, and each store pinned to one core of a machine at a load average of 70 to 210, which
inflates CPU time too. They are single runs unless they list several. The burst is
`replay --templates standard --seed 3 --workload cold-burst`; the planner changed between them.

**Problem.** A burst sent a store of 7.5 million rows 1,348 scans of 158 shapes, and took 35 s in its scan threads (43 s
at the other store, of 12.7 million). A site of 2 billion rows cannot read its rows for a burst at all.

**Choice.** Pre-aggregates over base columns only, since lookups on their keys cost the engine one array access, and
reference changes then need no maintenance. Exactness under commits comes from the store's history: cells at the stored
version plus the signed difference. The schema declares no foreign keys, so dimensions come from names and statistics.
Keys for the hour, the signs and NULL-ness cover the predicates that would otherwise need a query to be seen first.

Scan threads of the store of 12.7 million rows, each step added to the ones before:

| Step | CPU | What the profile showed next |
| --- | --- | --- |
| Shared DuckDB tables | 42.7 s | The fixed cost of statements, joins |
| Pre-aggregates, streamed through the engine once for each batch | 25.9 s, 26.8 s | 10 s of streaming and packing, 7 s of sorting and encoding, 1.8 s of dependency checks; aggregation only 4.5 s |
| Proven dependencies, bitmaps for distinct values, blocks cached on the heap, bulk vector reads, the new codec | 19.2 s | Customers' rows, encoding |

Wrong guesses:

- *One pass serves a burst.* It arrives in several windows and up to three versions, so the cells by product were streamed
  six times. Hence the block cache.
- *The heap can hold that cache.* Not at a store of 40 million rows, where streaming was again most of the time. The blocks
  are now in a file, which also keeps an idle site small.
- *Buffer 64 MB of blocks, so that dictionaries stop growing.* The blocks outlived the young generation. In a mixed workload
  at a store of 100 million rows, the collector took 7.9 s with the buffer and 1.5 s without.
- *`lag(...) OVER ()` streams, so it can prove a dependency on sorted rows.* Over the union of a snapshot, `EXPLAIN` shows a blocking
  window. At 2 billion rows its spill filled the disk three times. It streams over a single table.
- *A hierarchy of intermediate aggregates within a pass is needed.* Aggregation was a fifth of the time. It was not built.
- *Compiler directives that keep C2 to the engine and codec halve the JIT's time.* It stayed at 7.4 s against 7.6 s.

The first round of a top-N query is a site-local subquery, and bypassed all this: 14.7 s of 32.9 s in a burst at the store
of 100 million rows. With partial sums from a pre-aggregate, all SQL scans together took 3.4 s.

Pre-aggregates are not free. Wall time of the build, after the import:

| Rows | Cells | Time |
| --- | --- | --- |
| 12.7 million | 6.4 million in 7 | 15 s |
| 100 million | 61 million in 7 | 138 s |
| 2 billion | 612.7 million in 6 | 24 minutes on 2 cores |

Old and new alternately, two runs each, with `--write-multiplier 3`. Both also differ in the planner, the codec and the hub,
and the other nodes shared four busy cores, which set the waits.

| | Before | After |
| --- | --- | --- |
| Cold burst, scan threads, 7.5 million rows | 24.0 s, 28.1 s | 13.6 s, 12.6 s |
| Cold burst, scan threads, 12.7 million rows | 35.9 s, 36.1 s | 17.8 s, 14.0 s |
| Cold burst, whole process, 12.7 million rows | 47.8 s, 51.8 s | 32.7 s, 26.4 s |
| Cold burst, p99 | 56 s, 65 s | 41 s, 35 s |
| Repeated burst, whole process, 12.7 million rows | 12.4 s, 8.1 s | 1.7 s, 1.8 s |
| Repeated burst, p99 | 10.2 s, 11.1 s | 8.4 s, 7.6 s |

The goal of under 10 s of scans is missed. At 100 million rows, the scan threads took 33 s and the p99 was 50 s.

## Diffs under a compressed clock

`replay --templates standard --seed 3 --duration 1200 --speed 20` with `snapshot.interval_ms=500`, the second of two equal
replays, at the store of 12.7 million rows.

Batching diffs by their two versions cut a repeated burst from 3.6 s of diffs to 1.2 s, but did little here: each dashboard
has its own earlier version. The diff thread took 98.5 s, and the p99 was 60 s.

| Cost | CPU | Change |
| --- | --- | --- |
| Scanning all dates twice, for the rows of a moved product or a changed receipt | 52 s | Both versions from a cached pre-aggregate; receipts only on the changed dates |
| Evaluating each lookup again at the earlier version | 16 s | Remember when each column was constant |
| Site-local subqueries | 12 s | Only the changed dates |
| Finding the changed dates of each pair of versions | 7 s | Compose them from the advances |

With all four, the diff thread took 18.6 s and the p99 was 6.2 s. They were not measured one by one. The slower run lasted
longer, and so had twice the commits.

## Starvation

Some queries timed out while later ones finished. The site's queue was the suspect, but its delay is bounded. The cause was at
the hub: a partition had one update in flight, and when that ended, the readers of all other versions raced to start the
next. With a round trip longer than the snapshot interval, most lost every time. Maintenance also kept only 32 revisions,
so it could drop one that a read needed while it waited for another site. This was found by reading. The fix let
versions update a partition at once, with overlapping diffs. That store and its test have since been replaced by the [hub store](hub-store.md).

## Batches and deadlines

A *batch* has the scans of one base aggregate or table at one version. It divides its dates into slices that fit the evaluator's cache, and runs all scans on one slice before the next.
A deadline is the arrival of the version's first task plus a delay of under 30 s, which grows with the cost for each query, so all sites work in the same order. Queries of few sites, and those outside bursts, count up to 16 times each. Heavy scans leave one thread to the light ones.

## The warm-up

After each start, a site with a table of 2 million rows runs 2,000 made-up scans through its queue, so that the JVM has compiled their path before the first burst.
They take about 15 CPU-seconds, and pause for queries. A site with commits first waits a minute, since after a power loss other processes may be starting on its cores.
It then measures the column costs of its tables, which the hub would otherwise request in that burst.
