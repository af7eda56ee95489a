# Look-ups, self-joins and limits at a hub

## Problem

On an outside workload at 640 sites, a look-up of one customer's lines took 50 to 460 hub CPU-s, and a self-join on the receipt about 95. We wrote 70 such queries
and ran their fragments one at a time on a hub's engine with the columns of 8 stores: 87 million rows, half an hour of pending changes, no materialized aggregates.
The figures are worker CPU times on a shared machine at load averages of 20 to 60, and vary by about a third. A shard of 32 stores costs four times as much.

Four causes explained all slow ones:

1. `ORDER BY ... LIMIT` makes a derived source, which had no `RowPlan`. DuckDB then received every row, and applied the customer's filter itself.
2. A plan's inputs were concatenated before their filters. A join whose sides have different dates has no partition key in its definition, so it exceeded the row limit and went to DuckDB with the whole history.
3. A join built all pairs at once, with the same result.
4. An equality on a column in runs expanded the runs and compared each row, at 5 ns a row.

## Design

Operators pass on batches. A join holds the input with the smaller estimate, on either side and for any kind, and hands its keys to the other input as an optional restriction, which the
selective reads already knew how to use. The partition key comes from the plan instead of the definition. Limits and correlated aggregates became operators.

| Query | 1dfea8c0, ms | After, ms | By |
| --- | --- | --- | --- |
| One customer's last 100 lines | 8,700 | 30 | The limit operator, and the search of runs |
| One customer's last 20 receipts | 3,900 | 30 | The same |
| One customer's lines, without a limit | 450 | 12 | The search of runs alone |
| A product's last 20 sales | 2,500 | 13 | The limit operator; 30 to 180 before it skipped blocks ahead of their filter |
| A quarter's 20 largest lines | 660 | 36 | The limit operator; 150 before it searched for candidates with `findRows` |
| A month's 20 largest receipts | 400 | 90 | The limit operator |
| Products bought with one product in a month, with a date on one side only | 3,800 | 15 to 40 | Filters on stored blocks, and the restriction |
| `EXISTS` and `NOT EXISTS` in the receipt, with a date on one side only | 14,400; 17,800 | 90; 15 | The same |
| A line against its receipt's total, as a correlated aggregate, dated on both sides; on one | 115; 8,800 | 12; 15 | Its translation to a join |
| All pairs of lines of a week | 4,400 | 750 | Batches of pairs |
| Stock without sales in a month | 1,400 to 2,100 | 70 | Holding the left input, and streaming the sales |
| Products bought with one product in a quarter, dated on both sides | 40 to 130 | 25 to 290 | No gain: it already ran in the engine |
| Sales with a lookup of the day's closing stock | 440 | 210 | Dates as keys of a lookup |
| A customer or a receipt, over all dates | 490 | 200 | Evaluating a filter once for each run |
| One channel by department, for a quarter | 97 | 67 | The same |
| The day query of a timestamp, without its kept result | 105 | 45 | Merging the runs of one hour |

The figures of 1dfea8c0 above 2 s are first runs, and include compiling. The first run of 45 of these queries equalled DuckDB's on the same rows, and the others were not compared.
`SiteQueryScanTest` compares about 40 shapes under deletes and reference changes. A shard of 3 stores on the `varied` templates had 313 compared answers, all right.

## Costs

No stored format changed, and no cache was added. A search of runs caches the column's numbers, at about 0.6 bytes a row, which a scan did before too.

A batch refers to its partition's groups and gathered columns, so a limit over a grouping would have kept those of many partitions. Held rows are therefore copied when their partition ends.

A plan adds some bytes to a new definition on a site link. A derived source's SQL is now interned between its literals, so a second look-up of one shape no longer sends the whole text, of about 900 bytes. In `RequestCodecTest` it costs under 80.
The filters that narrow DuckDB's input do not cross site links.

## Not built, or rejected

| Option | Verdict |
| --- | --- |
| A Bloom filter or an index of the customers of each block | Not built. The runs are a tenth of the rows, and searching them takes about 10 of a look-up's 30 ms. The rest is spread over 580 blocks' fixed costs and the gathering of matches. |
| A chain of rows for each hash slot | Replaced by one for each key. With 30 rows for each customer, skipping other keys' rows was a tenth of an anti-join. |
| Listing any number of join keys as a restriction | 20,000 customers cost more to search than to probe. Listing at most 8,192, and probing once for each run, took that anti-join from 5.2 to 0.9 s. |
| Selecting flagged rows with a branch, or eight at a time | 0.58 and 0.90 ns a row against 1.03 at a pass rate of 0.2%, where an index takes over. At 10%: 1.77 and 1.26 against 0.94. |
| Byte entries for a product's group | 1.54 ns a row against 1.19 |

## The last few hours

We expected their scans to be dear. They are not: the 327 fragments of a `varied` burst took 0.3 s together at 8 stores, since the day query has left each only today's dates,
and the 32 day queries took 0.06 s as kept results. Listing a site's blocks for a short range was about a tenth of such a fragment, and now skips segments by their span.

On a saturated shard of 3 stores their median wait was 1.4 to 1.7 times that of all queries. The likely cause is the [second round](time-conditions.md#what-remains), which joins the end of the burst. We did not change that.

## What stands in the way

- A plain scan costs 4.3 ns a row for sums by department, against a limit of 0.8. A third is the lookup of the product's group, and a fifth the scattered additions. Decoding adds about 4 ns a value.
- Distinct customers by category cost 11 to 15 ns a row, of which 44% sets bits in 125 bitmaps. Unchanged.
- A self-join of a whole category over a year costs 25 ns for each row of the year, or about 2 s at 8 stores, since a quarter of all receipts match. Results of joins are not cached by block.
- Stock without sales reads the period's rows, at 8 ns each, although a materialized aggregate by product would do.
- A limit that is ordered by a product's name compares text for each row, at about 100 ns.
- In a JVM's first burst, decoding runs in the interpreter for seconds: `PackedColumn.narrow` was 34% of it, against 3% once compiled.

## What each operator holds and skips

| Operator | Holds | Reads less by |
| --- | --- | --- |
| A filter of a table | Nothing | Its dates, and the [selective reads](../docs/internals/columnar-engine.md#selective-reads) |
| A join | The input that is estimated to be smaller | Restricting the other input to its keys, unless that one keeps its unmatched rows |
| A grouping | Its groups | Passing such a restriction on to its input |
| A limit | Twice its rows | Skipping the blocks whose bounds exclude its last row |

A join or grouping by the receipt or the date runs on each set of blocks whose ranges of that key overlap. One that holds too many rows runs again on ranges of
its key. A lookup in a site table is a join with the rows, once they are grouped by its key.

If DuckDB must run a subquery, it reads only the receipts that have a required row, or else the rows that pass the filter of one of its scans, up to 2.5 million.
