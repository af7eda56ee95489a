# Distinct counts, percentiles, baskets and cross-site joins

## Problem

About 3% of the fragments took half of a hub's CPU time. We timed the third bursts of the `dashboards` and `mixed` workloads together, 4,000
queries with their residuals, one at a time on one thread. The hub held the columns of 8 stores, which is 87 million sales rows. DuckDB had
native tables and one thread. All figures are single runs on a shared machine at load averages of 20 to 70, so they vary by about a third.

| Class | Queries | ee364944, s | DuckDB, s | Worst query |
| --- | --- | --- | --- | --- |
| Distinct | 459 | 14.8 | 45.9 | Customers by category over 13 weeks: 3.8 s, for 6.6 million cells |
| Cross-site join | 48 | 3.8 | 0.83 to 1.05 | Shortfall over 20 weeks: 0.6 s |
| Percentile | 56 | 2.6 | 3.0 | Median basket by day: 0.45 s, of which the residual took 0.32 s |

Each comparison below ran the same build with and without the change, and the digests of all answers were equal.

## Distinct counts

| Option | ns a row | Verdict |
| --- | --- | --- |
| A cell for each group and value | 53, and more to merge, encode and count | Kept where a reader needs the cells |
| A RoaringBitmap 1.3.0 of values for each of 120 groups, on synthetic receipts | 44 for dense ids; 408 for ids 9,973 apart | Rejected. The rows of a receipt touch ten bitmaps, and sparse ids need a dictionary that all hubs share. |
| **A bitmap of groups for each value** | 13 by category; 4 without groups | Chosen. A receipt touches one cache line, and any ids work. |
| Caching those for each block | | Not built: a block of six days has 9,000 carded receipts and about 6,000 customers, so uniting would cost about as much as scanning. |
| A measure of a materialized aggregate | | Not built. A removal needs counts, which are the cells again. Those cells can now be [an aggregate](materialized-aggregates.md#all-templates-at-32-stores). |

The class fell from 16.4 to 7.9 s, and its cells from 27 to 9 million. The worst query takes 0.4 to 0.5 s. The words of groups beyond the first 512 are hashed.
The exchange among hubs now sends these bitmaps, unsorted. Its bytes were not measured; with few groups they are probably above the 1.2 bytes a cell of
the sorted lists, whose last commit is ee364944. A repeated count still scans its rows.

### Sets of codes

Hashing each value, in the scan and again in the union, was a tenth of a burst at 32 stores. Since 4f0e9964 the counted column has a dictionary of its
own, and each group is a set of its codes. The codes are cached like any decoded column, at up to 4 bytes a receipt. A hub with all sites of a count sends only the counts.

| Option | Result |
| --- | --- |
| A bitmap for each group (4f0e9964) | 1,400 groups of 800,000 codes exceeded the memory limit and were hashed: 3.0 to 3.7 s for customers by supplier and store cluster |
| **A list for each group, until a bitmap is as small** (7090449b) | 0.7 to 0.8 s. Customers of a month's perishables: 0.12 s for 27 million rows. |
| Uniting a hub's values again before partitioning them | Removed for a single chunk. Not measured. |

Hashing remains for a counted expression, and for sets beyond a worker's memory.

## Percentiles

Keeping only the values at the ranks, before an unchanged residual, took the residuals from 2.1 to 0.8 s. Hubs still send one count for each distinct value.

## Baskets

`bought_together` took 0.47 to 0.58 s for six queries in 27 statements, and takes 0.11 to 0.15 s in none. DuckDB takes 0.33 s. The plan adds to the
definition that a site receives once for each connection. Results are not cached.

A changed date used to be copied whole, which is why it had a size limit. Patching each block also leaves the others' cached results valid.

## Cross-site joins

| Change, cumulatively | Million cells | s |
| --- | --- | --- |
| None | 24.3 | 4.3 |
| The join in Java, and the undated input scanned for the other's range of keys | 9.1 | 2.1 |
| For its keys themselves, up to 2,048 | 5.1 | 1.4 |
| Batches of 8,192 rows instead of whole blocks, and differences of dates in Java | 5.1 | 1.13 to 1.20 |

That misses DuckDB by up to a third for a query that has not run before. The profile is flat: about a third is encoding and decoding the chunks,
which a hub also does for itself. The figures omit the Bloom filter of the first input, and the cache that answers a repeated join.

We first expected DuckDB's join to be the cost. It was the 1.4 million deliveries of all dates, which DuckDB skips by the range of the shipment numbers.

## The Vector API

| Loop, ns a row with AVX-512 | Scalar | Vector API |
| --- | --- | --- |
| Selecting rows by a flag for each 2-byte code: gather and compress | 0.76 | 0.54 |
| Adding four sums to each row's group: transpose and one vector addition | 1.74 | 2.44 |

The first loop is 4% of these classes' time, so the gain is 1%. That does not pay for an incubating module, and it is not used. The JIT compiler
already vectorizes the loops that widen, compare and multiply.

## Other kernels

Ten million cached rows on one thread, as the best of six passes. Sums by department take 4.6 to 5.6 ns a row. The two loops above account for 2.5 of
them, and widening three columns from memory for most of the rest.

| Change | Gain, ns a row |
| --- | --- |
| Hashing a column's runs without expanding them, a narrow hash for wide values near the first, and no counts beside bitmaps | Customers by category: 12.7 to 8.6. Without groups: 4.0 to 2.7. |
| Listing runs by their words' bits | Baskets by day: 2.0 to between 1.2 and 1.7 |
| Packing the output in tiles of 2,048 groups, and reciprocals for the keys' digits | None measurable for one block, at 103 to 111. In builds, packing and converting had been 31% of the samples. |
| A hash table for each date | 106 to 100, within the noise. Reverted. |
| Collecting 64 flags in a word before listing their rows | Slower by about a fifth. Reverted. |

Grouping by date, product, promotion, channel and two signs still costs about 100 ns a row, or 250 a group. No function has over a tenth of that.

## On a cluster

One run of `bench-shard --short --stores 3 --gap 25 --set retention.materialization=always --phases cold-burst,new-burst,classes`, just before bc0ac6c6 was
rebased, with a hub of 2 cores. No query missed, and the 2,006 compared answers were right. The hub's figures are those of its process, which uses about 0.2 s
a second between bursts, and they include compiling code that had rarely run.

| CPU seconds | Queries | Hub, new | Hub, repeated | DuckDB |
| --- | --- | --- | --- | --- |
| Distinct | 199 | 2.65 | 2.68 | 5.5 |
| Percentile | 24 | 1.04 | 0.30 | 0.70 |
| Cross-site join | 12 | 0.83 | 0.16 | 0.07 |

So new percentiles, and these small joins, still cost more than DuckDB. The residuals of 23 percentiles ran in DuckDB, although they had few rows. The joins were not
profiled there. The cold burst had 120 SQL scans at the hub, whose cause we did not find, and no later step had any.
