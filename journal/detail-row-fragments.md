# Spellings that made fragments of detail rows

## Problem

We wrote 57 queries in the forms that analysts and BI tools use, and listed their fragments and steps. Several had a receipt or an amount as a key, read every date, or sent all rows to one hub. Those costs grow with the chain.

Two hubs held the columns of 3 typical stores and a warehouse. Each figure is the hubs' CPU time without the JIT compiler, as the mean of three queries with new literals, in one run of each build on a busy machine.
The later build also has the engine's other changes of that day, so the cells are the better measure. The answers of both builds were equal, apart from two queries with floating-point sums, which were not compared further.

| Form | Rewrite | Cells | CPU, ms |
| --- | --- | --- | --- |
| `sum(CASE WHEN sale_date > b.day - 7 THEN amount END)`, with `b` from a `WITH` query | The condition becomes the residual's guard of a sum | 5,576,193 to 12,040 | 4,573 to 120 |
| `site_id IN (SELECT site_id FROM sales WHERE <last year>)` | Two fragments by site, instead of a derived source on all dates | 3 to 6 | 3,753 to 70 |
| `count(DISTINCT site_id \|\| '-' \|\| receipt_id)` | A distinct count that each site finishes | 286,773 to 4 | 920 to 83 |
| `GROUP BY region \|\| ' / ' \|\| department` | The parts are the keys | No change | 93 to 80 |
| `amount / quantity < 1.5` | A comparison with a product | 567,256 to 6 | 2,363 to 190 |
| `DATE '...' - sale_date < 28`, `sold_at + INTERVAL '1 day' >= ...` | Bounds on the dates | | Not timed; 28 dates instead of all |
| `EXCEPT`, `INTERSECT`, a window with `PARTITION BY`, a join under `LIMIT`, a distinct count over `NOT EXISTS` | [Partitioned](partitioned-merge.md) from 2 million cells | No change | Not timed. It divides one hub's work, and adds an exchange. |

The labels gain little at a hub. They now share aggregates with the queries that group by the same attributes. A label of a receipt or a customer stays whole, since the hubs partition by it.
No rewrite adds memory. On site links, the subquery on the site sends two rows for each site instead of one, and a label sends its parts. An aggregate that a hub retained under an old spelling is fetched once more.

**What failed:** the first partitioned join under a `LIMIT` lost duplicate rows, because column pruning removed the unused output that repeats each row. `DecompositionTest`'s random queries caught it.

Several periods side by side already compiled well: one fragment for each period, with no date literal. They were left alone.

## Merging before the residual

A chain-wide grouping has the same keys at every hub. To imitate 20 hubs, a temporary build repeated two hubs' parts ten times. Each figure is the median wall time of 6 to 15 alternating runs, and the answers were equal.

| Residual | Cells | As sent, ms | Merged in the columnar engine first, ms |
| --- | --- | --- | --- |
| Top 25 products with their names | 773,000 | 280 | 101 |
| Products ranked by department | 773,000 | 209 | 142 |
| Top 25 of one department | 71,000 | 23 | 10 |
| Top 25 brands | 62,000 | 33 | 21 |
| Categories by week | 35,000 | 12.5 | 8.3 |
| Days by channel | 5,500 | 2.4 | 2.8 |

So it starts at 10,000 cells. It holds at most 64 MiB of decoded rows, or 1/64 of the heap, and its groups have the limit of a join's step. Where the hubs' keys are disjoint, it costs about 28 ns a cell and gains nothing.

## What stands in the way

| Form | Cells at 3 stores | Why |
| --- | --- | --- |
| `corr` and the regression functions | 806,000 | They are floating-point aggregates, so each pair of values is a key. |
| `width_bucket` of a quotient | 255,000 | The division can fail, so its operands are keys. |
| `count(DISTINCT site_id * 1e11 + receipt_id)` | 287,000 | Nothing proves that the sum differs for any two receipts. |
| A window within a receipt | One for each row | It could run at the sites only if ties had a fixed order. |
| Deciles or medians of customers' totals, and distinct counts under `ROLLUP` | 70,000 | One hub gets every customer. |

## The rewrites

Some spellings would make detail rows the keys of a fragment, so they are rewritten:

| Spelling | Becomes |
| --- | --- |
| `count(DISTINCT site_id \|\| '-' \|\| receipt_id)` | A count of the pairs, which each site finishes |
| A key that concatenates attributes | Those attributes, which the residual joins |
| `sum(CASE WHEN c THEN x END)`, where `c` reads another input of a join | A sum of `x`, to which the residual applies `c` |
| `a / b < 1.5` on operands of few digits | A comparison with a product. Only the rows with `b = 0` reach the residual's division. |
| `IN` or `EXISTS` on the site column alone | Two fragments by site, instead of a derived source |
