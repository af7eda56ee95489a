# A site as a shard of one site

All figures are single runs on a shared machine at a load average of 50 to 170, which inflates CPU times too.

## Problem

Sites took three quarters of a warm burst's CPU time. They streamed rows out of DuckDB into a block cache for each pass, and had
their own pre-aggregates and diffs beside the hubs' engine. With two typical stores, four bursts streamed a billion rows.

## Choice

A site keeps segments and base aggregates in the hubs' format, and runs the hubs' evaluator on them.
[The internals](../docs/internals/site-scans.md) have the design. The pre-aggregates, the block cache and the row cache were
deleted; 2bbd821d is the last commit that has them.

DuckDB stays the system of record. A store without it was not built. These are its costs at the dense store below:

| | With DuckDB | What replacing it would save |
| --- | --- | --- |
| Disk | 6.6 GB | 3.0 GB |
| Import, and building the segments | 68 s and 475 s | The import's writes, and the 12% of the build that streams rows |
| Applying commits | 0.7 CPU-s in 150 s | Nothing that shows |

Replacing it would take new code for the 6,300 lines of `storage.version`, a migration of every store, and an evaluator for the SQL
that only DuckDB runs. Segments that can be built again also need no backup or repair.

## Two typical stores

`bench-shard --short` with 2 stores and 2 warehouses on four cores, at 25,000 queries an hour. The run before had debug logging.
The run after includes that day's changes to the hubs, which now copy more columns, so the warm gain is not only the sites'.

| | Before | After |
| --- | --- | --- |
| The sites' CPU-s in the cold burst | 171 | 22, and 32 in the next 30 s |
| Its queries that were refused with 429 | 1,080 | 1,579 |
| The sites' CPU-s in the next three bursts | 139, 101, 94 | 5.6, 3.5, 0.8 |
| Their p99 | 79, 57, 50 s | 6.3, 3.8, 3.5 s |
| Answers that differ from the oracle's | 0 of 1,620 | 0 of 2,005 |

The refusals make the cold figures incomparable. With 32 stores at 209a4d61, a cold burst cost a site 12 CPU-s, against 28
before. **The target of 5 is missed.** The profile is flat. Of 25 CPU-s at the larger of the two stores, compilation took 3.6,
copying columns 3.4, the scan kernels 2.6, encoding 1.7, garbage collection 1.2, and top-N rounds, code maps and plans 1 each.

## A dense store

`generate --stores 1 --days 730 --lines-per-day 300000 --products 40000`: 220 million rows, on two cores with a heap of 1 GiB. The
hub, the coordinator and the client shared two others. [A store of 1.1 billion rows](full-size-store.md) followed later.

| | Result |
| --- | --- |
| Build | 475 s on one thread: 2.15 µs a row, and 1.3 µs at a typical store. That suggests 40 minutes for 1.1 billion rows. |
| Segments | 8.1 bytes a row for the rows, and 8.3 for the base aggregates |
| Restart after `kill -9` | 5.1 s |
| Cold burst of 960 queries, at 07ebce9d | Median 22 s, p99 28 s, 38 CPU-s, 2.3 GB resident at most. **The target of 20 s is missed.** |
| The same burst again | Median 1.9 s, p99 3.8 s |
| Queries between bursts | Median 0.1 s, p99 1.1 s |
| The same during the build | All 214 answered: median 0.3 s, p99 7.5 s, 3.5 GB resident at most |
| Commits during a cold burst | Medians of 23 and 30 ms, at most 945 ms, in two runs with 71 commits |
| Commits during the build | Median 20 ms, at most 204 ms, of 69 |

| Change | Gain |
| --- | --- |
| The store keeps a table's statistics, and searches its largest key in the last row groups | Restart from 20.6 to 5.4 s |
| DuckDB's buffers are released after a build, and no start samples the table | Anonymous memory from 2.7 to 1.1 GB |
| The aggregate by hour serves date casts and bounds at whole hours, among the other changes of de0c9a19 | Cold p99 from 61 to 30 s, and p99 between bursts from 29 to 1.1 s |

## What failed, or was left

- Rolling up a derived source in the evaluator without a covering base aggregate: a top-N round keyed by `sold_at` took 10 of
  24 CPU-s. Such a source now reads the store.
- A second copy of the rows, in buckets by key, for reference changes. The segments' key index replaced it.
- Sampling by a hash of `rowid`: DuckDB reads every row group for it, which took 6 to 7 s.
- A warm-up that hashed any key built a dictionary of 300,000 customers. It now uses keys with few values.
- A round that rebuilt each changed date until none was left never reached the older dates under steady writes.
- A site's aggregates are chosen from the schema and a sample. It does not add any for its workload, as a hub does.
- Adding a column builds the table's segments again.

## What a site shares with a hub

An audit compared `site.scan` and `site.segment`, 6,000 lines, with the engine. Both roles use the same segment format and files (`storage.segment`), table and change log (`TableReplica`, `ChangeLog`),
evaluator, column cache, matching of aggregates (`Rollup`), and diffs from changed rows and moved keys (`DifferenceScan`). A search for repeated lines and for unused methods found none in those packages.
By reading, it found a second row count, a general combiner with one caller, and subqueries that read DuckDB although the engine computes them. Those are gone.

**The aggregates' maintenance remains two mechanisms**, which is less than the design asks for. The reasons are arguments; no merged version was built or measured.

| A site's | Resembles a hub's | Why it stays |
| --- | --- | --- |
| Base aggregates and periods | `MaterializedAggregate` | They are files, 9 GB at a full-size store with a heap of 1 GiB, and are ready before the first query. A hub's are on the heap, and follow its workload. They also hold no reference data and are never revised: a scan adds the log. |
| `BaseAggregateSelector` | `AggregateSelector` | It has only the schema and a sample, since a cold burst precedes any demand. |
| `TableMaintenance` | `Compaction` | It reads partitions from the system of record, which also repairs damage and a log overflow. Its log has a hard limit, so it counts gross changes, where a hub counts net ones. |
| `DiffScan`, `ChangeProbe`, `AggregateRowCache` | `Maintenance` | They produce a minimal diff for a link, also for extremes and distinct counts, where a hub may drop a period and scan again. |
| `AffectedRows`, `AggregateRowAlgebra` | `DifferenceScan` | They are its SQL form for dates without segments, as in the 20 minutes after an import. Without them, a moved product would cost two full scans for each retained aggregate. |
| `AggregateRowBatches.mergeKeys` | `AggregateRowMerge` | It merges decoded, signed rows without a plan or a dictionary. This is the closest duplicate, at 50 lines. |

## The choice of base aggregates

A greedy
search chooses them from the schema and a sample of whole days. It assumes scans by up to two *dimensions*, and allows 0.45
cells for each row in one aggregate, and 0.7 in all.

A dimension is a column such as `product_id`, the hour of a timestamp, the sign of a summed column, or whether a column is NULL.
A scan reads the smallest one that covers it. For a minimum or maximum, it reads the rows of the dates with pending changes.
