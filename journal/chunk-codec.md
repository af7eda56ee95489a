# The chunk codec

## Problem

One cover, (date, product, promotion, channel) with a count and four sums, causes most bytes on a site link. The first codec was the one of the design's model: divisors, deltas, byte planes, zstd. It treats each column alone, although cost is quantity times a price that rarely changes.

## Measurements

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

The first row is 13.4 bits a cell, or 5.9 bits a sales line. Coarse totals are noise in their low bits, so no model gains much there. The generator's own entropy was not computed; on a synthetic table of known entropy, `ChunkCodecTest` holds the codec within 15% of it.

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

Encoding and decoding the first row take about 1.6 us a cell each, against about 0.1 us for planes. Skipping the mixer for near-certain matches costs 0.8% in bytes; with the smaller tables it took decoding from about 2.1 to 1.6 us. Loading 16 such sites (19.7 million cells) on a hub took 87 s of CPU, against 32 s from planes. So a cold transfer moves a quarter of the bytes for 2.7 times the hub CPU, and one core encodes about 8 Mbit/s: a one-core site cannot fill its link. Bytes are the main measure, so site links use it unless `transfer.compression=fast`; everything else uses planes. A faster coder (static tables per context, no mixing) is the next step if cold waits matter more.

## Speed without a change in size

524,288 cells of the first row, best of five runs, thread CPU time on a loaded machine. Old and new ran side by side twice.

| Change | Bytes | Encode, ns a cell | Decode, ns a cell |
| --- | --- | --- | --- |
| All columns of a row together | 881,606 | 1,992 and 1,795 | 2,048 and 2,095 |
| Measures one column at a time (kept) | 881,607 | 1,753 | 1,107 |
| The same, with a branch-free arithmetic coder (dropped) | 881,607 | 1,735 | 1,174 |

Nine models have 2.3 MB of counters, against 1 MB of L2 cache. One column at a time uses the same contexts, and only one model's tables. In another run the old decoder took 1,558 ns, so the gain is between 1.4 and 1.8 times. A site also encodes up to four chunks at once, while DuckDB produces the next; that gain was not measured by itself. A transfer is still sent only once it is complete.

## DuckDB's driver

- `DuckDBPreparedStatement.query()` always streams, and ends a result that fails midway as if it were complete. `ChunkIo` calls the driver's non-public error check, and a test holds that.
- A table function's vectors start with every row NULL, and the public accessors allocate for each decimal and date. `ChunkIo` copies through the native buffers.
