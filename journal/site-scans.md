# Scans and cell diffs at a site

Single runs on a shared, busy 32-core machine.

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

## Shared scans: built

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
