# When a hub copies columns

This replaces the rules of [rent-or-buy.md](rent-or-buy.md). They fetched ever wider aggregates, each of which sent the
same facts again, so bytes grew linearly ([workload.md](workload.md)).

## Where the policy lives

| Option | Why or why not |
| --- | --- |
| In the leader's planner, as before | It knows only estimates, which had been wrong by 20 and 80 times, and an election erases its history. |
| In the hub, for each site (chosen) | The hub sees encoded bytes, the history is stored with the segments, and the bound holds for each link. |

Evidence is not pooled over sites, since each site sees about half of all queries. The bits of a column are measured at
one site for all sites of a similar size.

A site announces the size of a spooled transfer before the hub downloads it. That lets the hub refuse an aggregate by its
real size, so the bound needs no estimate of an aggregate.

## Steps

Single runs of the mixed workload. The first two are 4 stores (49.8 million rows) on a shared machine, accelerated 6 to 8
times; the third is 64 sites (765 million rows) on separate machines in real time.

| Rule | Outcome |
| --- | --- |
| Predict 8 times the recent misses; budget of twice the savings | Converged after 33 minutes at 2.67 bytes a row: 93 MB of columns and 40 MB of everything else, 1.43 times the copy. |
| Predict 8 hours at the recent rate | After 20 minutes 64 MB of columns and 32 MB of the rest. The budget was near 0 throughout, so the prediction was no longer the limit. |
| Also move the funds of other parts once queries overlap | Converged at 2.16 bytes a row. The codec had also improved by then. |

The misses before convergence are the price of the bound. Spending more than twice the bytes of `none` would converge
sooner, and `retention.materialization=always` does that.

## Mistakes

- **A fixed cost for each miss, with the full budget.** It was meant to clear the tail of small misses that keep sites in
  queries. With a rate taken over five minutes, 13 tiny misses justified a whole store, so a workload of a few dashboards
  would have spent twice its savings until everything was copied. Such parts may now cost a tenth of the savings.
- **Adding up column estimates.** Products and receipts each cost under 2 bits a row as a multiset, and 10 together.
  Parts that different queries had missed were estimated at 416 kB and cost 783 kB. `MaterializationBoundTest` caught it
  as a broken bound. A larger overhead for each part, the first guess, did not help. The parts of a range are now estimated together.
- **Row counts from the statistics' span of dates.** One outlying date would have put a whole table into a range that was
  estimated as small. Rejected on paper: a hub asks each site for its row count by date, about 800 bytes.
