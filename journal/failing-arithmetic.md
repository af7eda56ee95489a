# Aggregates of arithmetic that can fail

## Problem

An expression that can fail must not run in a shared scan, so its operands became keys. For `max(net_amount / nullif(quantity, 0))` by brand, 19 million rows
gave 1.1 million aggregate rows, which the residual then divided one by one in Java. Three templates of `varied` had 12 of the 14 million aggregate rows of a burst.
`sum(cents * quantity)` on integers has the same plan, since it can overflow.

## Options for quotients

PostgreSQL rounds a quotient to 16, 20 or more fractional digits, depending on its operands' first digits. So it fits neither 64 bits nor a `DECIMAL(38)` of one scale.

| Option | Verdict |
| --- | --- |
| Keys of the divisor alone, with the extremes of the dividend | Not built. It does not serve sums, and weighed products have thousands of quantities. |
| A dictionary of the pairs, with DuckDB's result for each | Not built. It needs a hash probe for each row, and a Java call and about 150 bytes for each pair. |
| **Integer measures, and keys only for irregular quotients** | Chosen. They are ordinary measures, so sites, transfers and aggregates need no change. |

A sum is three sums of nine digits, and a sum and a count of the scales. An extreme is that of the quotient truncated to 14 digits, for each of the two scales.
The divisor is bounded so that this key determines the fraction, which the residual restores by continued fractions. A rounding to at most 4 digits rounds the key.
A division by zero is irregular, so the residual still raises it for the query's own rows.

For integers, the fragment computes the same arithmetic on numerics, and counts the rows that evaluate an operation that overflows. Each use of the result tests that count.

## Measurements

91 days of 8 stores, on a loaded machine. The times omit the exchange and the residual, which the change shrinks most.

| Query | Aggregate rows | Scan of rows, ms | Repeated read, ms |
| --- | --- | --- | --- |
| `max` by brand | 1,121,531, then 3,135 | 1,297, then 896 | 1,270, then 119 |
| `max` and a sum by product | 2,433,774, then 40,040 | | 1,698, then 19 |
| `avg` by department | 1,079,590, then 28 | 894, then 876 | 908, then 13 |

A scan takes about 45 ns a row, against 7 for a plain sum. Three divisions and the choice of the scale are about half of that. Our first version took 110, on a busier machine: each part
evaluated `nullif` again, and the two keys of irregular quotients were hashed row by row.

Bytes on the links of 3 stores for 28 days, with `retention.materialization=never`, on one build with and without the rewrite:

| Query | Without | With |
| --- | --- | --- |
| `avg` by channel | 106,280 | 330 |
| `avg` by category | 546,976 | 6,084 |
| `max` by brand | 595,604 | 70,614 |
| `avg` by product | 1,481,865 | 865,971 |
| `max` of the discount rate by product | 795,003 | 820,756 |

The last row is a cost of 3%: with few rows for each group, a key of 14 digits is as large as their operands. Finer groups were not measured, nor were the gains of roundings and of integers.
A thread keeps 32 KiB for its last vector of quotients.

## Checks

450 random aggregates of quotients, roundings and integer arithmetic were compared with PostgreSQL. Seven differed, all in a minimum or maximum of zeros with different scales,
where PostgreSQL's own choice depends on the order of the rows. The tie is broken as before. `QuotientScanTest` compares the kernel with the definition on operands of all magnitudes.

## What is left

These still have their operands as keys: floating-point arithmetic, integer division, a quotient within further arithmetic, and integer arithmetic in a key or in `WHERE`.
So does a quotient outside about 0.0001 to 10,000, or one of a subquery's columns. `sum(net_amount::float8 * quantity::float8)` by category gave 1.7 million aggregate rows in 2 s.
