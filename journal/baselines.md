# Baselines

The byte targets are ratios to other strategies, so a weak baseline would fake a gain. At realistic size the stateless baselines are also the slowest runs: `none` scans the stores for each of 25,000 queries an hour.

## Figures

8 stores and 2 warehouses (400 days, 40,000 products, 25,000 lines a day), `--templates all --seed 7 --rate 25000`. MB on all site links, both directions; ± is one standard error of an extrapolation. Single runs on 10 cores of a shared machine with load averages of 150 to 280. No compared answer was wrong, and no query failed.

| Baseline | `mixed`, 1 hour | `mixed`, 8 hours | Its eighth hour | `drift`, 1 hour | Run / compared, 1 hour of `mixed` |
| --- | --- | --- | --- | --- | --- |
| `none` | 531 ± 10 | 3,960 ± 137 | 494 | 266 ± 8 | 1,771 / 196 |
| `cache` | 474 ± 10 | 3,535 ± 134 | 441 | 213 ± 8 | the same sample |
| `window` | 454 ± 19 | not run | | not run | 6,041 / 1,263 |
| `per-query` | 180 ± 7 | 621 ± 64 | 58 | 130 ± 7 without diffs | 3,983 / 445 |
| `central-copy` | 321.2 | 323.5 | 0.32 | not run | no queries |

```sh
bench="bin/carpool bench --data data --templates all --seed 7 --directory results"
$bench --baselines none,cache,per-query,window --extrapolate-from 1500 --speed 30 --sample 0.1
$bench --baselines none,cache,per-query,central-copy --extrapolate-from 1500 --speed 120 --sample 0.1 --duration 28800
$bench --baselines none,cache --extrapolate-from 2000 --sample 0.1 --workload drift
```

`none` on `low-overlap` was replayed whole with `replay --speed 20`: 23.9 MB, of which 19.8 MB are transfers. The cluster had a backlog of 47 s, which batches requests, and the answers were not compared.

The first hour of `mixed`, restricted to the 19,646 queries that are rewritten for the peers (`--baselines clickhouse,none --extrapolate-from 300`, and `--baselines postgres-fdw --extrapolate-from 100`):

| System | MB | Run / compared |
| --- | --- | --- |
| Carpool, `none` | 177 ± 14 | 467 / 50 |
| ClickHouse 18.16 | 386 ± 31 | 467 / 467 |
| postgres_fdw, PostgreSQL 18.6 | 1,782 ± 210 | 267 / 267 |

`full` on these queries has no figure. At `--speed 12` and a load average of 300 it had 9,800 queries in flight, which would have given it unrealistically large windows, so the run was stopped. The other 21% of the queries cause about two thirds of the bytes of `none`.

## Sampling

A template's bytes span orders of magnitude, so the sample is stratified by template, and a pilot steers it to the expensive ones. 7% of an hour's queries give a standard error of 2%.

- **Review of a widened limit.** 0dc2fb9 raised the limit on the standard error in `StratifiedSampleTest.smallSampleEstimatesSkewedTotal` from 10% to 20%, which also doubled the error that the test accepts. The test was right and the sampler was wrong: the pilot's only large query had an eighth of its group's mean, so the sample took 16 of the 100 large queries, and its standard error was 14.2%. The main sample now has two halves, and the second is allocated with the first's observations. The same seed takes 48 and gives 6.2%, and the limit is 10% again. Over seeds 1 to 200, those above 10% fell from 20 to 4, the root mean square error from 8.9% to 6.8%, and the mean error from -1.3% to -0.5%. The figures in this entry predate the change, so their seeds now draw other samples.
- One sample serves `none`, `cache` and the first fetches of `per-query`, because the strata also separate new texts, repeats and cache hits. Their differences are then not sampling noise between runs.
- The pilot pays 3.0 MB once for reference data and statistics. Scaled with the sample, that would have added about 40 MB to `none`. Only the main phase's overhead, 650 bytes a query, is extrapolated.
- The 1-hour and 8-hour samples are independent, and give 531 ± 10 and 495 ± 17 MB an hour. That is 1.8 standard errors apart. With a heavy tail and a variance taken from the sample itself, the stated errors are probably a little too small. No extrapolation was compared with a whole replay at this size.
- The 8-hour sample puts the first hour of `per-query` at 137 MB, against 180 from the 1-hour sample. A stratum has one mean for all hours, and the texts that are new in the first hour are not like those that are new later. Take a first hour from a 1-hour trace.
- Sampled queries run in a closed loop. The open loop on `low-overlap` showed that a compressed clock on a busy machine only builds a backlog.

## Per-query deltas

The first version was a lower bound outside the serving code: each distinct text once, and its deltas free. That gave 176 MB. The real baseline needs retention without covers, so it is a switch in the scheduler, `baseline.per_query`. It plans as `none` does, and adds an always-true conjunct with the query's hash to each definition, since hubs and sites would otherwise share equal definitions between queries. The diffs add 4.4 MB in the first hour and 72 MB in eight. At `--speed 120` the cluster fell behind at times, which merges diffs and favours the baseline.

It is the best other baseline after one hour, and the central copy is after eight. On a small chain with little traffic (6 stores of 300 lines a day, 1,034 queries in 30 minutes, all replayed) it even beat `full`: 0.94 MB against 1.02, with `none` at 1.31.

## The central copy

`sales` is 314 MB of the 321. The guess was that sorting by product would be best, as it is for aggregates. On the smallest store:

| Order | MB |
| --- | --- |
| Receipt, line number (the primary key) | 32.2 |
| Receipt, product | 23.5 |
| Product, receipt | 34.9 |

Sorting by product separates a receipt's lines, which share the time, customer and channel. `stock_daily` is the opposite: 0.17 MB by product against 0.50 by date. So each table tries all orders. No query names `line_number`, so it is not copied, although a real replica would need it to apply updates.

### It was 14% too large

A run came out at 1.03 times the copy, although it had sent 8 MB of aggregates besides all columns. The baseline parsed the schema with every table as a reference table, so `sales` had no date column
and the codec could not learn from day to day. It took 68.7 MB for three stores, and 60.1 with its date. My first guesses were an unqueried `line_number` and a missing plan. The ratio is 1.18.
Earlier ratios to a copy by this command may be too low.

## Compressed time

Bytes depended on the machine's speed in two ways. A backlog let queries share more. And a site gives a background copy a tenth of its time while it serves queries, which at speed 20 is always.

| The trace stops for | The copy of 3 stores ended after | Aggregates and diffs, MB |
| --- | --- | --- |
| A query that is a minute late | 110 minutes | 25.5 |
| Also a copy that is a minute old | 40 minutes | 8.3 |

At speed 6 they took 7.1 MB. A full-size store's first hour took 135 MB at speed 20 with both pauses, and 138 MB at speed 2 without them.
Timers in real time still differ: misses decay during a pause, and a site reports at most one commit in a real second. So a converged hour took 0.43 MB at speed 20, and about 0.58 at speed 6.

## Peers

- With default estimates, postgres_fdw fetched raw rows and aggregated at the head office. A large `reltuples` makes it push down, and each plan is checked.
- It ran the branches of the UNION ALL over the stores one after another, despite `async_capable`: 250 queries took 15 minutes. Each store now has its own connection.
- ClickHouse 18.16 is from 2018; it is the version that Debian ships. An ALIAS column cannot name another one there, so the supplier lookup repeats the product lookup.

The central copy has since moved to the column and change log codecs (journal/column-codec.md), which need no sort order. Its figures above are from the chunk codec.
