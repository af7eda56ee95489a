# When to fetch a wide aggregate

Superseded by [materialization-policy.md](materialization-policy.md).

**Problem.** Sharing within a window saves 1.2x. The rest has to come from fetching wide aggregates before the queries
that will use them, without hurting a workload that has no overlap.

## The first rule

Each need was worth a multiple of its past rent, capped by its narrowest aggregate, and the candidate with the largest
surplus was bought. The portfolio rule below replaced it.

**Method.** The planner ran offline on the standard templates (seed 1) with the statistics of 8 stores of 25,000 lines a
day and 2 warehouses. Figures are its own *estimates*, in kB a site, without calibration, deltas or requests, from single
runs. They rank policies; docs/performance.md has measured bytes. Unshared: 42,745 in the first hour, 345,756 in eight,
19,470 for the drifting hour and 1,001 for the low-overlap hour.

| Change, cumulative | Multiplier | First hour | 8 hours | Eighth hour | Drift |
| --- | --- | --- | --- | --- | --- |
| Future rent is a multiple of past rent; every common measure on every candidate (an earlier cost model, unshared 47,881) | 6 | 11,428 | | | |
| A need is worth at most its narrowest cover; candidates also without the common measures | 12 | 10,534 | 18,597 | 613 | |
| | 6 | 8,898 | 18,004 | 1,126 | 8,296 |
| | 3 | 6,282 | 14,221 | 558 | 7,200 |
| New covers for sums always carry the common measures | 3 | 6,238 | 14,264 | 697 | 7,393 |
| | 2 | 5,697 | 13,208 | 634 | 6,744 |
| Only aggregates with the common measures are extended | 4 | 6,648 | 15,141 | 815 | 7,942 |
| **Chosen then** | 2 | 5,757 | 12,742 | 372 | 6,743 |
| | 1.5 | | | | 6,328 |

### Wrong guesses

- **A high multiplier.** A recurring workload seemed to justify buying at a sixth of the price. It bought intermediate
  aggregates that wider ones then replaced. Every step down to 2 was better. 1.5 was better still on the drifting
  trace; its 8-hour result was not collected, so lower values remain worth trying.
- **Counting all rent towards any cover.** Daily totals, which cost almost nothing to retain alone, paid for four sums on
  the customer aggregate. On a real cluster that one transfer was 30 MB of 80. Hence the cap at the narrowest cover.
- **The narrowest measures.** With the cap, the product aggregate was bought without cost, and bought again with it. A
  further measure costs about 2 bits a cell, so it is now always included.
- **Spending the budget on the second-best purchase.** We suspected that it kept the best one unaffordable, and
  the planner now saves up. On the small random workload that raised the suspicion, the total did not change.
- **Every amount comparison as a key.** The low-overlap trace has unique bounds, so each query made a new need, and
  windows took up to 8.6 s to plan. Only comparisons with 0 are keys now, and a family keeps at most 600 needs.

The savings guard costs little: raising its allowance from 2% to 50% changed 8 hours from 14,221 to 14,031 at multiplier
3. With the guard, the low-overlap hour is 1,002.

## What the ledger showed

A log of every transfer on 2 realistic stores (standard templates, seed 2, one hour, 28.4 MB) was compared with the
estimates. The simulation had ranked policies under a model that was wrong where it mattered:

| Transfer | Estimate over actual, before | After |
| --- | --- | --- |
| By product, promotion and date | 1.80 | 0.90 to 0.94 |
| By product, without the date | 0.64 | 0.99 |
| By category and subcategory, for one department | 20.5 | 0.83 |
| By customer, without the date | 0.31 | 0.31; only calibration corrects it |

Purchases looked dear and rents cheap. A promotion is nearly determined by the product and the date, so adding it costs
almost nothing, but the model took them as independent. Sites now report the distinct counts of column pairs in one day.
Calibration had its own defect: it multiplied the factor once for each transfer of a burst, although all had been
estimated with the same old factor. It now moves towards the factor that would have been exact.

Two later errors each cost megabytes on the cluster, and did not show in the simulation, which believes the model. The
clustering of promotions was applied to an aggregate by promotion, brand, category and supplier (0.17 of its real size,
which equals that of the product aggregate). A list of product ids from a key query was overestimated up to 80 times, and
paid false rent.

## The portfolio rule

Figures are estimates in MB for 8 stores and 2 warehouses, standard templates, without key queries, from single runs of
the planner on compiled traces, with windows cut as the scheduler cuts them. Rows in different tables have different cost models.

| Rule, mixed seed 1 | First hour | 8 hours | Drift |
| --- | --- | --- | --- |
| Capped values, largest surplus, then widened | 74.4 | 144.9 | 62.2 |
| Set cover over the predicted rents, and a refitted model | 54.6 | 110.2 | 53.0 |
| Aggregates by looked-up attributes priced twice | 49.7 | 99.6 | 49.9 |
| Three times | 52.6 | 99.2 | 46.5 |

The caps were the flaw. Ten needs that one product aggregate would serve each brought its whole price, so together they
paid for an aggregate by product, channel and amount. A set cover has no caps: each need goes to one aggregate or pays rent.

The multiplier is a share of the gain so far, within bounds. With the final model:

| Bounds, share | First hour, seeds 1 and 2 | 8 hours | Eighth hour | Drift, seed 1 |
| --- | --- | --- | --- | --- |
| 2 to 8, 0.25 | 47.3, 51.9 | 86.2, 83.7 | 0.3, 0.4 | 48.6 |
| 2 to 4, 0.25 | 47.3, 51.9 | 84.7, 82.6 | 3.4, 0.4 | |
| Always 2 | 47.3, 51.9 | 82.7, 79.6 | 0.9, 0.5 | |
| 3 to 8, 0.25 | 49.5, 52.5 | 83.4, 81.1 | 0.3, 0.4 | 53.8 |
| **1.5 to 8, 0.25** | 50.5, 51.9 | 89.7, 84.7 | 0.3, 0.4 | 45.8 |
| 1.3 to 8, 0.15 | 44.5, 51.5 | 88.6, 90.6 | 0.5, 0.8 | 46.0 |

Unshared, the first hour is 410 and 480, and the drifting hour 152. The optimum is flat: the multiplier mostly decides in
which hour the older dates of the product aggregate are bought. They are a third of all bytes, so that hour misses any
hourly target. The upper bound of 8 gets that purchase done early. The lower bound of 1.5 gives the drifting workload a margin (3.3x
against 3.1x). Seed 3 has 44.1, 87.1 and 0.8 against 448 an hour, and the low-overlap hour equals its unshared bytes.


## What each mechanism gains

Mixed, seed 1, bounds 2 to 8; estimates as above. `carpool simulate --without` repeats the rows.

| Plan | First hour | 8 hours | Eighth hour | Transfers, first hour |
| --- | --- | --- | --- | --- |
| Each query ships the rows of its sites and dates (109 billion rows at the central copy's 3.4 bytes; calculated) | 370,000 | | | |
| Push-down alone | 410 | 3,340 | | |
| Window sharing, without retention | 384 | | | 23,280 |
| Retention alone | 54.9 | 202.8 | 18.8 | 5,198 |
| Retention and window sharing | 54.4 | 200.0 | 18.6 | 4,730 |
| Retention, window sharing and splitting | 54.5 | 201.2 | 18.7 | 4,782 |
| All but window sharing | 47.3 | 86.2 | 0.3 | 1,896 |
| All but splitting | 48.9 | 85.3 | 0.8 | 1,820 |
| All | 47.3 | 86.2 | 0.3 | 1,888 |
| With hindsight (`--hindsight`) | 30.1 | 51.2 | | 1,417 |

- Window sharing matters only in a cold burst, where it halves the bytes (33 to 16.7).
- **Splitting a fragment across covers saves no bytes.** We expected it to be the main gain. Extending one held aggregate
  already reuses its dates, and an aggregate without the date costs nearly the same for 270 days as for 364. It stays because
  a purchase can then stop at the wait limit and rent the rest, and because a site scans only the gap.
- The online plan is 1.57 times the hindsight plan after one hour, and 1.68 times after eight. Hindsight fetches the product
  aggregate for 98 days in the one-hour trace, and for 280 in the long one, before any rent is paid. It is a local optimum
  over aggregates that run from some date to the present, so the true distance may be larger.

## On a cluster

2 realistic stores and a warehouse, one hub, standard templates, seed 2; the ledgers in MB. Single runs at `--speed` 12
to 24 on 8 shared cores, with backlogs. No sampled answer differed from the oracle's.

| Version | First hour | Second | Third |
| --- | --- | --- | --- |
| The first rule | 28.4 | | |
| The portfolio rule, with the same codec and no key queries | 17.4 | | |
| With the second codec, key queries and the two corrections; bounds 2 to 8 | 13.8 | 7.8 | 1.48 |
| `none` at that version, extrapolated | 103.5 ± 3.1 | | |

The third hour's 1.48 MB are 0.76 of new cells in 415 transfers, 0.19 in 2,671 diffs, 0.21 of requests with their framing,
and 0.32 of change log and the replies' framing. Under the first rule, one hour had 7,498 diffs, mostly of a dashboard's own
aggregate after a product had moved. A fragment now prefers a dated aggregate, whose diffs serve all of its readers; the
same hour then had 1,587.

The drifting hour, with the final bounds, cost 13.6 MB against 31.5 ± 1.8 for `none`: 2.3x, where the target is 3x. That run had a
backlog, 13 stale answers, and a moment at which the machine's disk was full. The simulation predicts 6.3x for this seed on 8
stores, but it runs no key queries, which make `none` cheaper too. Whether they explain the difference was not measured.

## Drift, low overlap and the cold burst, by transfer

The same chain and seed, with `window.max_ms=200` and a log of every transfer. Each figure is one run, without the oracle check.

| Trace | `full` | `none` |
| --- | --- | --- |
| Low overlap, 200 s, 1,389 queries, `--speed 4` | 1,391,983 bytes (1.1% more) | 1,377,219 |
| Drift, 1 hour, `--speed 14`, no stale answer | 12,543,033 (2.5x) | 31.5 MB, from the run above |

So the backlog explains little of the drift's miss. Of its 11.1 MB of transfers, 5.2 MB are 10 purchases of the aggregate by
product, promotion and date, and 2.6 MB are unfiltered cells by customer. The last two large purchases, 2.2 MB, came in the final
40% of the trace. Requests, framing, reference columns, the change log and diffs add 1.5 MB. The limit for 3x is 10.5 MB.

A cold burst of 2,000 took 6.71 MB, of which 3.2 MB were cells by customer. They are too narrow, not too wide: two transfers by
customer and week, each of a year and 1.05 MB, overlapped on 361 days, and a third had 157 of those days by date. A year by
customer and date would serve all three for about 1.8 MB, extrapolated from the third. With no calibration yet, the model gives
cells by customer 0.27 to 0.3 of their size without the date, 0.65 by week and 0.77 by date, which favours the covers that
cannot be reused.

| Tried, and not kept | Cold burst |
| --- | --- |
| Neither change | 6.71 MB |
| A key that the transaction determines is drawn once a transaction, not once a row. The ratio without the date only rose to 0.35. | 8.24 MB |
| After the deadline, the 24 largest unshared fragments are searched again | 8.21 MB |

Single runs do not rank these. The short `window.max_ms` can cut a burst into different windows in each run, and a weekly
cover cannot serve other dates in a later window. That cause is not verified.
