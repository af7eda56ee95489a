# Forms that the engine lacked

## Problem

At 640 sites, half of the hubs' time went to a few fragments that the engine left to DuckDB, and each new workload had other such forms.
We wrote 44 queries in forms that seemed likely to be slow, and ran them in `TestingEvaluatorBenchmark` on 91 days of 8 stores, which is 19 million rows.
All times are a fragment's CPU time, from single runs on a shared machine at load averages of 35 to 110. They vary by about a third.

They showed two causes. The engine refused some fragments, whose preaggregation then ran site by site, from rows, at every version.
And an expression that can fail, such as a quotient, never reached the engine at all: its operands were keys. That is in [failing arithmetic](failing-arithmetic.md).

## Changes

| Change | Gain | Cost |
| --- | --- | --- |
| Bulk copies of values and validity words into DuckDB's vectors | Writing fell from 9% to 7% of a statement's samples. The whole statements gained 0 to 20%, which is within the noise. | None |
| The preaggregation is an ordinary fragment of the whole shard, and one statement rolls it up | Repeated reads: text of two dimensions, 127 to 159 ms, then 6 to 12; `max` of text, 76 and 203 ms, then 8 and 29; `max` of a float, 1,096 ms, then 490 | Its kept result counts against the aggregates' share. Its chunks are limited to one group for each KiB of heap, and are in no pool. |
| A sum beyond 64 bits is two sums, of the low nine digits and of the others | `avg(extract(epoch ...))`: 738 ms, then 9 | Each read first fails with the plain sum, which mostly happens in its first block. |
| A sum whose static bound exceeds 64 bits adds up its values' magnitudes instead | With the previous change, a product of four columns: 7,230 ms, then 23 | One more pass over each vector of such a sum |
| A function of several coded operands is mapped from all combinations of their codes | A self-join with `a.category <> b.category` ran no statement instead of 8 to a query. | Up to 256 KiB and 65,536 results for each expression, in the cache of the code maps |
| `min` and `max` of text and floats compare codes by their values | The same for `min(channel)` for each receipt | None |
| A repeated expression of the keys and measures is evaluated once for each vector | Scans of rows: six filtered measures, 1,185 ms, then 746; a filtered sum and average, 465, then 238; the average of a quotient, 1,126, then 876 | 4 KiB for each such expression while a vector is added |

None changes a transfer. The first read of a preaggregated fragment costs about what it did: it was between 0.2 and 7 times as much, in a burst that the JIT compiler dominated.

A materialized aggregate cannot maintain an extreme of text, and a removed row would nearly always tie with it. So a hub still preaggregates such a fragment of a table, with the text as a key.

## What failed, and wrong guesses

- We expected the bulk copies to save a third. The function's own code was a tenth of a statement here. Most of its inclusive time is decoding the segments, which it calls.
- Evaluating only the combinations that occur was rejected without a run. A sparse domain has a new one in nearly every vector, and a statement costs as much as about 100 vectors.
- Ranks for the extremes of text were rejected too: a growing dictionary would be sorted again for each block.
- The limit on the preaggregation's groups makes a hopeless case pay twice. `max(sold_at - sale_date)` took 14.5 s instead of 13.8.
- `count(DISTINCT channel || product_id)` has 120,000 combinations. It took 611 ms instead of 403, since its groups now cross a merge and chunks.

## All templates

The bursts of `varied`, without the templates that read `line_number`, which the benchmark's data lacks. Other work on row plans and aggregates is included from the second column on.

| Workers' CPU seconds | 8 stores, with the preaggregation | 8 stores, with quotients | 24 stores, with the changes above |
| --- | --- | --- | --- |
| Third burst | 33.2 | 10.4 | 12.3 |
| Repeated burst | 29.0 | 6.0 | 4.8 |
| Scans in DuckDB | Yes | In two templates | None |

Those runs checked no answers. `bench-shard --short --stores 3 --days 120 --templates varied --phases cold-burst,later-bursts` compared 1,208 answers without a violation,
before repeated expressions were shared, and before roundings and integers were rewritten.

## What stands in the way

- The profile of the last three bursts at 24 stores is flat. Scans are 73% of the evaluation, and no function has over 7%. Planning is 9%.
- In the third burst, 115 of 2,592 fragments read over a million rows of segments and took 6.8 of 12.3 s. The 1,260 that read under 100,000 rows of aggregates took 0.5 ms each.
- On the real hub of 3 stores, evaluation was 30% of the product's samples in warm bursts, and residuals 31%.
- A function that Java evaluates for DuckDB costs about a microsecond a value. One of a timestamp and another column, such as their interval, therefore still takes 0.7 s for each million rows.
- A function of a timestamp without a bucket, such as a conversion between zones, is evaluated for each distinct timestamp: 7 s once, and then from the cache.
