# The chunk codec

## Problem

One cover, (date, product, promotion, channel) with a count and four sums, causes most bytes on a site link. The first codec was the one of the design's model: divisors, deltas, byte planes, zstd. It treats each column alone, although cost is quantity times a price that rarely changes.

## The first predictive codec

It mixed four contexts for each binary decision. The sections up to "The second predictive codec" describe it.

One store of `carpool generate --stores 8 --days 400 --products 40000 --lines-per-day 25000`, its last 120 days (2.8 million lines). Sizes are exact; times are single runs on a shared machine under load.

| Keys; measures besides the count | Cells | Planes, by date | Planes, by the largest key | Predictive | Gain |
| --- | --- | --- | --- | --- | --- |
| date, product, promotion, channel; 4 sums | 1,230,243 | 7,975,815 | 6,320,602 | 2,057,417 | 3.9x |
| the same, 7 days | 76,885 | 518,040 | 464,138 | 179,881 | 2.9x |
| date, product; net | 922,964 | 2,180,271 | 1,950,843 | 1,159,459 | 1.9x |
| product; 4 sums | 36,467 | 315,728 | 315,728 | 223,080 | 1.4x |
| date, 200 product groups; 4 sums | 24,000 | 235,235 | 228,516 | 187,553 | 1.3x |
| date, customer; net | 161,386 | 791,548 | 652,884 | 561,839 | 1.4x |
| date; net | 120 | 660 | 660 | 560 | 1.2x |

The first row is 13.4 bits a cell, or 5.9 bits a sales line. Coarse totals are noise in their low bits, so no model gains much there. On a synthetic table of known entropy, `ChunkCodecTest` holds the codec within 15% of it.

Each mechanism by itself, as the size of the first row without it (2,071,940 bytes with all, at that commit):

| Removed | Bytes | Change |
| --- | --- | --- |
| Sorting by product first (by date instead) | 4,099,753 | +98% |
| Ratio predictors (amount = quantity x the group's ratio) | 3,948,061 | +91% |
| Units (quantities are mostly multiples of 1000) | 2,772,005 | +34% |
| Offsets (net = quantity x price - discount) | 2,205,300 | +6% |

The MULTIPLE predictor, a running divisor per key, came later. It took (date, product; net) from 1,456,021 to 1,159,459 bytes, and leaves covers that have the quantity alone.

## What did not help

- Sorting dates second rather than by cardinality: 2,071,940 against 2,069,543.
- Mixer learning rates of 0.003 and 0.02 rather than 0.01, and a slower counter start: within 0.2%.
- Modelling 4 mantissa bits rather than 1: within 0.3%, and slower. Counter tables of 2^18 rather than 2^15 gain 1%; 2^16 is kept.
- A guess that denormal floats in the moving averages made decoding slow. Fixed point changed nothing measurable; the profile shows counter cache misses.

## Cost

Encoding and decoding the first row take about 1.6 us a cell each, against about 0.1 us for planes. Skipping the mixer for near-certain matches costs 0.8% in bytes; with the smaller tables it took decoding from about 2.1 to 1.6 us. Loading 16 such sites (19.7 million cells) on a hub took 87 s of CPU, against 32 s from planes. So a cold transfer moves a quarter of the bytes for 2.7 times the hub CPU, and one core encodes about 8 Mbit/s: a one-core site cannot fill its link. Bytes are the main measure, so site links use it unless `transfer.compression=fast`; everything else uses planes.

## Speed without a change in size

524,288 cells of the first row, best of five runs, thread CPU time on a loaded machine. Old and new ran side by side twice.

| Change | Bytes | Encode, ns a cell | Decode, ns a cell |
| --- | --- | --- | --- |
| All columns of a row together | 881,606 | 1,992 and 1,795 | 2,048 and 2,095 |
| Measures one column at a time (kept) | 881,607 | 1,753 | 1,107 |
| The same, with a branch-free arithmetic coder (dropped) | 881,607 | 1,735 | 1,174 |

Nine models have 2.3 MB of counters, against 1 MB of L2 cache. One column at a time uses the same contexts, and only one model's tables. In another run the old decoder took 1,558 ns, so the gain is between 1.4 and 1.8 times. A site also encodes up to four chunks at once, while DuckDB produces the next; that gain was not measured by itself. A transfer is still sent only once it is complete.

## The second predictive codec

The aim was several times less CPU with no more bytes. It reached about half the CPU, with 1% to 22% fewer bytes on all but one input. All times are thread CPU on a machine with a load of 40 to 190 on 32 cores, where a bare adaptive binary decision takes 4 to 9 ns; they vary by a third between runs.

| Part | Job |
| --- | --- |
| `KeyCoder` | Sort keys as a trie. The number of values left under a parent predicts the next gap. |
| `TableCoder` | The first row of each product has no history, so those rows get their own plans. |
| `PlanSearch`, `HintSearch` | A greedy search on a 24th of the rows (96 to 1,024), instead of every combination on 2,048. |
| `SymbolTable` | A context that has seen 64 values codes a small residual in one step, from symbol counts. |
| `ValueCoder`, `MagnitudeModel` | Everything else: logistic regression with Kalman updates, and magnitudes relative to a predicted size. |
| New predictors | A factor (an amount is divisible by its quantity), the last decimal digit, the previous ratio, and a divisor of differences (weeks). |
| `DictionaryCoder` | Models small text dictionaries, on which zstd gains little. |

`java -cp 'carpool/lib/*' bench/links/CodecBenchmark.java DATA 1 120`, old and new side by side, three runs each:

| Cover | Bits a cell, old | New | Entropy | Encode, ns a cell, old | New | Decode, old | New |
| --- | --- | --- | --- | --- | --- | --- | --- |
| date, product, promotion, channel; 4 sums | 13.33 | 13.22 | 9.06 | 1,652 to 2,567 | 1,094 to 1,403 | 1,566 to 1,867 | 819 to 988 |
| date, product; net, quantity | 10.31 | 9.85 | 8.03 | 996 to 1,032 | 395 to 547 | 944 to 998 | 313 to 449 |
| date, customer | 14.82 | 14.97 | 15.02 | 847 to 868 | 456 to 461 | 1,001 to 1,046 | 436 to 444 |

The chunks that two realistic stores and a warehouse sent in a cold burst of 1,000 queries and 5 minutes of the mixed workload (standard templates, seed 3), encoded again. The constants were tuned on these chunks.

| Rows in a chunk | Chunks | Old bytes | New, as a share |
| --- | --- | --- | --- |
| 1 to 9 | 544 | 27,191 | 0.88 |
| 10 to 99 | 478 | 121,659 | 0.78 |
| 100 to 999 | 184 | 328,723 | 0.88 |
| 1,000 to 9,999 | 50 | 539,583 | 0.93 |
| 10,000 to 99,999 | 47 | 3,670,893 | 0.95 |
| More | 11 | 2,010,241 | 0.96 |
| Change log | 50 | 6,669 | 0.96 |

In a new JVM with a site's compiler thresholds, one store's 630 chunks (1.2 million cells) take 3.1, 3.3 and 4.1 s of process CPU, against 4.6, 4.6 and 5.0 s with the old codec. Much of that is compilation and code that is not optimized yet: with only the first compiler they take 2.6 to 2.8 s, but the main cover then takes twice as long, so the site keeps both compilers.

### The entropy estimate

It adds up the generator's random draws for the rows at hand:

- Line counts: a multinomial over days and channels for each product, plus the entropy of the products' totals.
- Quantities: the entropy of a cell's units given its line count, or a log-normal for weighed goods.
- Prices and costs: one uniform draw for each period in which the product sold.
- Discounts: coupons, loyalty cards and markdowns.
- Customers: 30-bit identifiers without structure, the days of their visits as a uniform subset, and the entropy of basket sizes.

For the product covers it is optimistic. It assumes that the reader knows the days on which prices change, every promotion, which goods are weighed and how each line was rounded, all of which a codec without a schema must learn. It ignores seasons and promotion uplift, which errs the other way. So the main cover is 46% above the estimate and (date, product) 23%. The customer estimate ignores weekdays, and the codec equals it; only a dictionary of customers that outlives a transfer would save more.

### What did not help

| Option | Result |
| --- | --- |
| Logistic regression for every decision, without `SymbolTable` | 947 ns to decode the main cover, against 1,629 for the old codec |
| One binary counter for each frequent combination of contexts | No gain: 989 ns. The wrong guess was that floating point was the cost. It is the number of steps, about 30 a cell. |
| Three hints in the symbol contexts, rather than two | 0.2% fewer bytes, and up to twice as many values on the slow path. One hint: 2% more bytes. |
| Symbols after 32 values rather than 64, or after 128 | +0.3% and -0.3% |
| Symbol contexts without the size of the base | 14% more bytes for quantities |
| Choosing a predictor's groups before its offset | 13,065 bytes for a column of net amounts, against about 8,600 |

The profile is now flat: identifiers that miss (17%), symbols (16%), predictors (13%), the row loop, magnitudes and flags (10% each), and the searches (12%, encoder only). Static tables with one loop for each kind of predictor were not built; they would give up the contexts that depend on the values just decoded.

## DuckDB's driver

- `DuckDBPreparedStatement.query()` always streams, and ends a result that fails midway as if it were complete. `ChunkIo` calls the driver's non-public error check, and a test holds that.
- A table function's vectors start with every row NULL, and the public accessors allocate for each decimal and date. `ChunkIo` copies through the native buffers.
