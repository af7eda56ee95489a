# The column codec

## Problem

Once hubs copy columns, these transfers are most bytes on site links: 96% in a replay with `retention.materialization=always`. The chunk codec takes 27 bits for a row of `sales` (journal/baselines.md). It needs one sort order, and none suits both the receipts and the products. It also forgets all prices after each chunk, and columns must now arrive in steps.

## Options

| Option | Assessment |
| --- | --- |
| Rows in key order, each column predicted | Not built. It pays for the order of a receipt's lines, which is the 2.8 bits that `line_number` costs. Product and amounts alone would cost about 16 bits instead of 4.4. |
| Bits-back coding of the order | Not built. Its encoder runs backwards, which adaptive models cannot follow. |
| A multiset for each partition, then its assignment to rows | Chosen. |

The rows are partitioned by exactly the columns that a model reads. So a column's model sees the same partitions whichever other columns the hub has, and only the assignment changes. By the chain rule the assignments add up to the same total in any order of columns.

## Sizes

Store 1 of `carpool generate --stores 8 --days 430 --products 40000 --lines-per-day 25000`, 9,822,680 rows, with `bench/links/ColumnBenchmark.java`. Sizes are exact.

| Columns | Bits a row | The generator's entropy |
| --- | --- | --- |
| Date, product, quantity and receipt | 12.09 | 11.86 (product 9.07, quantity 2.33, receipt sizes 0.46) |
| Customer | 1.14 | 1.01, and 0.13 for the card numbers |
| Time | 0.53 | 0.44 |
| Channel | 0.11 | 0.12 (the receipt sizes above are given the channel) |
| Promotion | 0.15 | 0.05 |
| Discount | 0.24 | 0.14 |
| Net amount | 0.22 | 0.09 |
| Cost | 0.87 | 0.58 |
| All | 15.34 | 14.28, and 0.18 for card numbers and each product's constants |

The entropy is the sum of -log2 p over the generator's draws for these very rows, less the order of each receipt's lines. A price or cost counts once for each period in which the product sold. It assumes a reader who knows every rate, subcategory and day of a price change. The codec is 7% above it. A target of 13.6 bits is below it.

The eight stores take 13.8 to 17.8 bits, and 15.0 together. Small baskets cost most. The last 30 days alone take 16.5 bits, and the last 7 take 18.5.

| Steps, 30 days | Bits a row |
| --- | --- |
| Product and amounts; the receipt's columns | 5.12 + 11.36 = 16.48 |
| Product and amounts; channel; receipt; customer and time | 16.60 |
| Product and amounts; channel; customer; time; receipt | 16.67 |
| Receipt and customer; product and quantity; four more steps | 17.03 |
| Net amount before quantity, eight steps | 19.67 |

The last row is why `ColumnCosts` names parents.

| Other data | Bits a row |
| --- | --- |
| `stock_daily`, `shipments`, `deliveries`, `stock` | 2.5, 8.0, 9.1, 16.5 |
| Store 6 with sparse product ids, daily cost drift, discounts by receipt and unordered times | 4.78 + 11.60 (unchanged: 5.26 + 10.58) |
| Store 6 with truncated costs, three-for-two and fixed discounts; first step | 4.29 |
| TPC-H `lineitem` at scale 0.25 | 114.6, of which the comment takes 53.7 |
| An undated star fact table derived from it, 15 columns | 54.6 |

Free text is weak: a chunk's new texts are sorted and compressed with zstd.

## What each change gained by itself

| Change | Bits a row |
| --- | --- |
| An expired promotion gives way to the one that replaced it for other products | 0.26 to 0.19 on the first variation. On store 1, 0.28 to 0.15, with a change from the delta model. |
| A discount is a percentage of the price that the net amount's model learned in earlier chunks | 0.33 to 0.24 |
| The search discounts the cost of new customers | 1.48 to 1.04 on the first variation |
| Integers that are proportional to a measure are measures | 75.4 to 68.2 on the star table |
| A percentage column may be the key of a ratio | 68.2 to 55.0 on the star table |
| The channel may travel without the receipt | 9.25 to 0.78, and 0.12 more if the receipt follows |

## The search failed more often than the models

Trials code about 6,000 rows, and every sample has a bias. Each of these passed on store 1, and was found by planning on other date ranges, stores and variations:

- The cost was the base of the net amount in 13 of 84 plans (1.10 bits against 0.20), since it predicts a product's first sale.
- Discounting first occurrences for all keyed models fixed that, and made the receipt a function of the product: 41.6 bits against 10.8. Only ratios are discounted now.
- A sample of receipts that covered whole days overstated their cost (10.3 against 5.8 on a small store).
- A fixed stride sampled adjacent rows for one row count (24 against 12). Samples are random now.
- One day cannot show which keys recur, so a plan from one date is chosen again on two chunks.

At the end, 96 plans on six data sets agreed on every key and base, except for a variation's discount that the promotion alone predicts well. A wrong plan costs bytes, never correctness: `MultisetCodecTest` runs random plans on extreme values.

## Estimates

Costs do not add: date and product take 1.3 bits, date and receipt about 0.5, and all three 9.6. `ColumnCosts` therefore has each column's order bits. Treating first occurrences as free later on estimated 3.04 for a step of 4.67. Counting only their excess estimates 4.38 and 11.55 for steps of 4.43 and 10.91. On the variations and on a hotel chain the first step is 15% to 27% low, and on the largest store 26% high: a sample of five days shows few price changes.

## Speed

The aim was 300 ns a row to read and encode, and 200 ns to decode. Both were missed by a factor of about four; the last section has the figures. The wrong guess was 10 ns for a decision. On this machine a random read in 8 MB took 146 ns, and the profile is flat: models 50%, assignments 18%, reading inputs and states 11%, sorting 10%.

| Change | Result, single runs under load |
| --- | --- |
| Loading the states of 128 partitions in one loop, a direct table for small keys, reused buffers | The three amounts went from 319 to 260 ns a row to encode |
| Less inlining or no loop unrolling in the JIT compiler | Up to half the compiler's time, but within 10% in total. Dropped. |
| Only the first JIT compiler | No gain |
| Huge pages and a larger initial heap | No gain |

Coding all columns of one key in one pass would share the sort, the lookup and the state. It was not built.

A later profile, with 1.2 us a row to encode and 1.8 to decode in two steps, was still flat: no method had over 7%. Reading from DuckDB took 22% of
the encoder's time, and writing segments 44% of the decoder's.

A second, fast codec for columns was not built. `FAST` chunks take about 7 bytes a row against 1.9, so at every link speed from 20 to 200 Mbit/s they
would win the time and lose the byte targets by a factor of 3.7. CPU time enters the policy instead: copies run in the background, and a query waits for
over a million rows only if each saves half a byte.

## Models that outlive a transfer

The policy copies a table in many short transfers, and each learned the store's products, prices and customers again. Since 9a8de3c0 both ends keep the last transfer's models, under an id that
they derive from its chunks. A store of 5.2 million rows, in two steps:

| Transfers for each step | Bits a row |
| --- | --- |
| 8, each with new models | 5.43 + 13.39 = 18.82 |
| 8, with kept models | 4.96 + 13.01 = 17.97 |
| 1 | 4.96 + 13.01 = 17.97 |

So short transfers are free, and background ones were cut to 2 MiB, which lets them stop for a burst. The models take at most 1/16 of each heap, for 20 minutes. In exchange a site's background transfers run in turn.
The same commit took branches out of the segment writer, which was not timed by itself. Decoding to segments now takes 1.4 to 1.5 us a row under load, against 1.5 to 1.6.

## Result

`bench/links/ColumnBenchmark.java` measured these. For store 1 of `carpool generate --stores 8 --days 430 --products 40000 --lines-per-day 25000`:

| Columns | Bits a row |
| --- | --- |
| `sales`: date, product, promotion, quantity and the three amounts | 4.43 |
| Then receipt, time, customer and channel | 10.91 |
| Both steps at once (the generator's entropy is 14.3) | 15.34 |
| Then `line_number` | 2.78 |
| All of `stock_daily`; of `deliveries`; of `stock` | 2.5; 9.1; 16.5 |

Both steps at once take 1.2 to 1.3 us of CPU a row to read and encode, and 1.5 to 1.6 us to decode and write as segments. The first
measurement of a table's costs takes 2.3 s. These are three runs in a new JVM with a site's options, compilation included, on a
32-core AMD EPYC at a load of 55 to 90.

## The models

| Model | Predicts | Example |
| --- | --- | --- |
| Histogram | The count of each known value, from its recent rates | Products of a day |
| Distribution | Independent draws, by a key's history | Quantity by product |
| Repeat | A key's last value, or a frequent one | Promotion by product, customer by receipt |
| Delta | The difference from the last value | Time by receipt, stock level by product |
| Ratio | A base times a key's ratio, less another column | Net amount from quantity and discount |
