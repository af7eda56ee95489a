# Answering fragments from column segments

[Materialized aggregates](materialized-aggregates.md) have replaced the summaries of this entry. Their last commit is the parent of c901d2c0.

## Problem

Once hubs hold columns, nearly every query is hub work. The fragments of one burst read 30 billion rows at a hub with 32
stores. The target was 12 CPU-seconds, which is 0.4 ns a row, while stores commit and products are reassigned.

All figures are single runs of the benchmark in docs/internals/columnar-engine.md, on a machine shared with other clusters, at load
averages of 20 to 230. CPU time varied by about a third with the load. The counts of scanned rows do not depend on it.

## Roofline

One thread, 64 million rows, load average 34. Widening 2-byte codes from memory takes 0.10 ns a row, and 4-byte values
0.33. Mapping product codes through an `int[]` takes 0.7, and selecting rows by them 1.0, or 0.6 in one loop over bytes.
So no scan by a product attribute reaches 0.4 ns, and most rows must not be read at all. With all 8 workers busy on the
loaded machine, the average direct scan took 3.1 ns a row.

## Options

| Option | Verdict |
| --- | --- |
| DuckDB over the segments | Kept as the general path. A basket self-join over 28 days took 4 CPU-seconds. |
| One cached result for each fragment, corrected by differences | Not built. Site sets, date windows and segments all change, and each needs a correction of its own. |
| A hub-wide copy sorted by product | Not built: twice the memory, and rebuilt for each replaced segment. |
| One pass that feeds many queued fragments | Not built: widening columns from memory was only 7% of the samples. |
| **A summary for each block and view** | Chosen. It is immutable, and independent of site sets and of other segments. |

## Each mechanism by itself

The second burst, without distinct customers and cross-site joins, after the first burst and 13% of the queries between them.

| Configuration | Billion rows scanned | CPU seconds |
| --- | --- | --- |
| Everything | 2.6 | 35 |
| No shared views | 7.4 | 36 |
| No corrections for reference changes | 6.3 | 68 |
| No summaries, except for distinct counts and baskets | 29.6 | 93 |

| Other change | Gain |
| --- | --- |
| Shared views, in the first burst | 173 to 133 s; without any summaries it took 145 s |
| Charging reads to views when they are queued, and to unbuilt covering views | First burst: 15.6 to 9.5 billion rows, at unchanged CPU under a higher load |
| A separate cache for summaries over 24 kB | Second burst of the whole workload: 5.6 to 3.4 billion rows |
| A shared view's cost of 4 scans and 100 rows a cell, instead of 2 and 12 | That burst: 91 to 76 s, in concurrent runs |
| Selecting a self-join's receipts in Java | All subqueries of a burst: 9.5 to 3.0 s |
| No hash table for rows with unique keys; batched hash probes; the one-loop filter; pre-aggregation for DuckDB | Not measured separately |

## The target was missed

Later bursts take 61 to 65 CPU-seconds, or 31 to 39 without distinct customers and cross-site joins. Those return 95 to 114
million cells, at about 300 ns each in hash tables and encoding. Of the rest, half is spent building summaries: for new
panels, whose combinations of keys and filters are mostly unique, and for shared views. The profile is otherwise flat.

## Wrong guesses

- That a scan would take 1.5 ns a row. Gathers cost twice what we assumed, and twice that again beside other work.
- That shared views would gain in proportion to the rows that they save. They replace filtered scans, the cheapest kind, by
  unfiltered ones with more sums.
- That any correction beats a scan. When an old code map had been evicted, every product counted as changed, and a burst took
  187 s. Large differences now cause a scan, and short-lived maps have a cache of their own.
- That an undated summary could be keyed like a dated one. It then included dates that were also read patched, and baskets
  were counted twice. The differential test missed that, because its table had no primary key and so no derived source. It
  now asserts which fragments run without SQL.
- That fewer cells from shipments were a gain of skipping the hash table. Only the first task's chunks were returned. The
  differential test was too small for two tasks; comparing the benchmark's answers with DuckDB's found it, in 5 of 300. After
  the fix, 600 of 600 were equal. The runs of the tables above had this fault, but did all of the work.

## Not done

- Evaluating on runs: a receipt's columns are expanded to rows before they are mapped.
- A distinct count of customers returns every (group, customer) pair. Its exchange and its count have [their own format](exchange-cost.md).
- Building a narrow view from a wider one instead of from the rows.
- Results of the SQL path are not cached.

## Result

| Phase | Fragments | CPU seconds | Median wait | p99 wait |
| --- | --- | --- | --- | --- |
| First burst, with a new JVM and empty caches | 2,232 | 138 | | |
| Between the second and third burst, two fragments at a time | 5,286 | 372 | 0.012 s | 0.30 s |
| Third burst | 2,245 | 61 | 1.8 s | 4.8 s |
| Third burst again, with empty caches | 2,245 | 111 | 2.3 s | 12.0 s |

This is one run on an AMD EPYC machine whose 32 threads were shared with other work, at a load average of 60. The load was
over 200 during the first burst, so its waits are omitted. Distinct customers and cross-site joins return nearly all of the
third burst's 95 million cells, and take about half of its CPU time.
