# Distinct counts and joins at 640 sites

**Problem.** One generated store has 440,155 cells of week and customer in 400 days. Hubs merge few of them, since most
customers shop at one store. Extrapolated to 600 stores, one query sends 264 million cells, or 1.2 GB, to one hub.

Measured on 2.2 million such cells, on one thread, three times, at a load above 130 on 32 cores:

| Step | Cost for each cell |
| --- | --- |
| Encoded size, whole and in 20 partitions | 4.4 and 4.8 bytes |
| Decode, hash and encode into 20 partitions | 111 to 239 ns |
| Decode and `count(DISTINCT)` in DuckDB | 205 to 274 ns |

So one hub would need 54 to 72 CPU seconds and the whole 1.2 GB through its network card. With 20 partitions, each hub
needs 4 to 7 CPU seconds and receives 63 MB. These are extrapolations; no run at that size is recorded here.

## Options

| Option | Verdict |
| --- | --- |
| Bitmaps of customer ids | Not built. Card numbers are scattered over a wide range, so a word would hold about one. |
| One query for each hash partition, through the planner | Not built. Each hub would roll its cover up once for each partition. |
| An exchange between the hubs, chosen from the actual cell counts | **Chosen.** It also serves joins and groupings by customer. |

The exchange adds work in total, so it started at 4 million cells ([now 2](merge-cost.md)). That threshold was not swept. A repeated query compares
digests first, and skips the exchange if no cell has changed.

Percentiles needed nothing: a hub sends one count for each distinct value, however many sites it has.

## Not built: sets without row counts

A distinct count does not need each cell's row count, which has an entropy of 5.1 bits for week and customer, and 5.7 for
28 days. That is 279 kB for the one store. But the counts let a hub maintain the cells from the change log. Without
them, each version would cost a diff and a scan at every site, and the largest store's CPU already sets the slowest waits.
