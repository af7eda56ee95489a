# Semi-join reduction

**Problem.** A join of one week's shipments with deliveries has no date bound on deliveries, so all 91 days crossed the
links and reached the merge hub. In a cold burst on 64 stores, three such templates took 26 of 145 MB.

## Options

| Option | Verdict |
| --- | --- |
| A Bloom filter of the keys | Not built. It goes down every link, differs for each query, and no retained aggregate can serve it. |
| A list of keys, or 8 ranges of integers, as a predicate | Built, for any key. |
| The dates of the matching rows | **Preferred** for a transaction key. The key query joins both tables' keys by date, which are tiny and shared. |

Ranges alone, in site ledgers with `sharing=none`, 2 stores and a warehouse, seed 1:

| Transfer bytes | Queries | Without | With |
| --- | --- | --- | --- |
| `fill_rate_by_warehouse` | 15 | 1,750,947 | 303,415 |
| `deliveries_without_shipment` | 1 | 120,281 | 281 |
| `lead_time_of_supplier`, too small to be chosen | 10 | 11,368 | 11,677 |

## The wrong guess

We expected ranges to gain with retention too. They lost: each query had its own predicate, so overlapping weeks shared
nothing, and the planner then bought the whole table on top. Estimated kB for deliveries and shipments by product, with
6 stores and `sharing=full`:

| Trace | No reduction | Ranges | Dates |
| --- | --- | --- | --- |
| Cold burst, seed 1 | 1,563 | 1,869 | 1,114 |
| Cold burst, seed 2 | 1,535 | 1,940 | 987 |
| Cold burst, seed 3 | 1,391 | 1,675 | 894 |
| 8 hours, seed 1 | 1,906 | 2,801 | 1,907 |

In the ledgers of a cold burst with `sharing=full`, `fill_rate_by_warehouse` fell from 648,402 to 168,497 bytes with dates.
Over 8 hours the bytes are equal; what remains is that the merge reads about 9 days of deliveries instead of 91.
A join on another kind of key still uses lists or ranges, and can lose in this way when many overlapping queries run.

Both rounds evaluate the other input, so it must be repeatable. A `LIMIT` with ties could give the key query other rows
than the query, and the first version also took the working table of a recursive query as an input, which a test caught.

## Dates and held columns

A join on a key such as a shipment is reduced to dates where that is selective, so that its fragment reads the same retained aggregates as other queries.

On columns that the hubs hold, a semi-join must halve a merge of at least 8 MiB. Its keys then apply only if they fit a list, and otherwise the next reduction is tried.
After three such failures, key queries of that kind and size no longer run.
