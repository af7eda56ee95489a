# When a hub copies columns

This replaces the rules of [rent-or-buy.md](rent-or-buy.md). They fetched ever wider aggregates, each of which sent the
same facts again, so bytes grew linearly ([workload.md](workload.md)).

## One policy for each shard

The sections after this one describe the policy for each site, which commit ee364944 still has. At 640 sites it had spent 82% of
the bytes on columns after half an hour, and a quarter of the reads still needed a site. Three causes:

- Each site had the *average* site's savings as its budget. A store of five times the mean needed five times as long, and a
  chain-wide query needs all stores.
- Each site chose its own columns and dates, so few dates were complete at all sites.
- Tiny misses could spend only a tenth of the savings, and most misses are about 100 bytes. A typical store is worth copying
  because of their number, not their size.

The budget and the evidence are now those of the shard. The price is that the bound against `none` holds for a shard's links
together. For each link it rested on the same average before.

**Method.** The production planner, store and codecs ran in one process, over one store of 11 million rows of a chain of 600, with the
`dashboards` workload, a virtual clock, and a product change every 30 s. There were no commits and no key queries. Bytes are encoded
payloads. Single runs; `none` took 10.9 MB in the first 15 minutes.

| Policy | Last read that needed the site | Aggregates, MB | Columns, MB | Transfers of columns |
| --- | --- | --- | --- | --- |
| For each site | After 45 minutes | 3.25 | 21.3 | 68 |
| For each shard, in tiers | After 18 minutes | 2.76 | 20.6 | 22 |

The bound decides the time. The copy and the misses take 23 MB, so `none` must have reached 11.5 MB, which the burst at 15 minutes does.

Key queries make `none` cheaper, and so the budget smaller. The next runs count a top N as 400 bytes, as the planner does, and leave out
the queries that bound only a timestamp.

| Change | Effect |
| --- | --- |
| The cost model charges the gaps between sparse keys | The sets of customers in 1,000 s, which take 5.3 MB, were estimated at 1.7 MB, and now at 3.2. Each saved byte buys two of columns. |
| A batch is at least a fifth of the earlier ones, not half | Reads that needed the site from minute 15 to 24: 0.2% against 2.7%, for the same 23.6 MB. I expected the extra transfers to cost more. |

A central copy of that store takes about 19.4 MB, so the total is 1.21 times that. Misses are 2.9 MB of the excess, and the models that each
transfer learns again 1.2 MB. The first burst alone costs 1.1 to 2.1 MB without sharing, so the bound forbids serving it from a copy, and its
1.4 MB of aggregates are 7% of the copy.

With 32 stores, copying cost the hub about 1,000 CPU-seconds, of which decoding was a third. Each added column rewrote its segment twice, since the
given rows were first written with their pending changes, even if their dates had none. The tiers also changed from one batch to the next, so that one
cheap column often came alone. A range without changes is now read in place, a tier includes every missed column that adds under 40% to it, and
decoding pauses during a burst.

The final policy ran on a cluster of one store and a warehouse, with commits, on four cores at four times real speed. One run; 146 sampled answers
equal the oracle's. Admission refused 1,594 queries under that load, mostly in the first burst, so the budget grew later than it would otherwise.

| Minutes | 12 to 15 | 15 to 18 | 18 to 21 | 21 to 27 | 27 to 33 |
| --- | --- | --- | --- | --- | --- |
| Reads that needed a site | 6.8% | 6.4% | 2.8% | 0.2% | none |
| MB so far: aggregates, columns | 2.9, 9.8 | 3.1, 12.3 | 3.1, 15.2 | 3.1, 18.1 | 3.1, 23.0 |

Afterwards the store's link carried only each version's request, of 60 bytes, and its reply, of about 200.

On a cluster of two stores, 500 s of ordinary traffic took 7.7 MB with `none`, and the hub had recorded 9.0 MB as that figure. Estimates of fragments over
tables were unbiased in total, and those over subqueries 4.8 times too high, so the latter now count a fifth.

On a cluster of four hotels, 100 random distinct queries took 370 kB, against 361 kB with `none`, and no column was copied.

| Rejected on paper | Why |
| --- | --- |
| A budget for each link, with savings attributed by row count | Aggregates grow far more slowly than rows, so the bound would be nominal, and sites would still diverge while it binds. |
| Credit for each column and range | It copied the cheap ranges of unrelated queries, which nothing read again. One break-even for the whole shard is the latest that keeps the bound. |
| Overlap measured in bytes | After the cold burst, sharing had saved only a fifth of the bytes, but 55% of the reads. |
| Base aggregates as a separate kind of transfer | The multiset codec already sends a subset of columns as counts by key, and encodes further columns given it. |

## Three typical stores on a cluster

3 stores (32.6 million sales rows), a warehouse and two hubs on four cores of a busy machine, with `dashboards` at 18,000 queries an hour. Single runs of
`carpool bench`; each agreed with the oracle. A central copy takes 63.4 MB.

| First 45 minutes, at speed 6 | Aggregates, MB | Columns, MB | Reads that needed a site after minute 15 |
| --- | --- | --- | --- |
| 7090449b | 10.8 | 63.9 | 3.8% |
| Columns replace an aggregate of an eighth of their size, once their table's copy has begun | 7.1 | 64.0 | 1.6% |

The second run also paused for its bursts, and its sites still held their reference columns, so not all of the gain is the rule's. I had expected thousands of small misses to be
the waste. At the largest store, 1,662 aggregates of amounts took 0.7 MB, and six sets of customers by product attributes 2.8 MB. Each was a tenth to two fifths of the columns that
followed it minutes later. The rule does not apply before the first background copy, since the cold burst's p99 would pay for it. A site still computes the aggregate that is then declined.

Over 8 hours, at speed 20, the total was 77.6 MB against 65.7. The excess is 8.3 MB of aggregates, 2.1 of requests, commit reports and pings, 0.7 of reference columns for the sites,
and 0.8 for sending columns in steps. Minutes 15 to 20 had 16% of site reads, the next five 2.3%, and the next five 0.6%. By the hubs' own account the unshared bytes were 26 MB after the second burst, so
the limit of 2N allowed 52 MB until the third. The bound decides both misses.

| Not done | Why |
| --- | --- |
| A query waits for a queued background transfer in place of its aggregate | It would wait for up to 2 MiB of other dates, and then perhaps for a second tier. |
| A reserve of the budget for replacements | Batches already leave a tenth of the copied bytes unspent, and a burst raises N while no batch starts. |
| Pausing copies whenever a hub has a backlog | In six profiles of bursts at 192 sites, copying had 0 to 3.8% of a hub's samples. |

## The budget was underestimated

The section above blames the bound, by the hubs' own account of N. I ran `none` on the same trace, and compared the two after equal numbers of fragment reads. The account was a quarter to a third too low.
The same three stores, with all templates; single runs, MB.

| After this many reads | 5,000 | 8,000 | 14,000 (the second burst) | 19,000 |
| --- | --- | --- | --- | --- |
| `none`, measured | 8.9 | 13.2 | 29.4 | 40.4 |
| N at 805af28c | 7.0 | 11.0 | 21.1 | 30.4 |
| N at b42094b5 | 8.4 | 12.4 | 27.7 | 38.5 |

Sets of customers were the whole error: 17.6 MB against 29.7. The planner drew a customer for each row, and then scaled the cells by one day's clustering. A filter on products removes that clustering,
and `customer_id IS NOT NULL` removes one cell and not 40% of them. It now draws once for each receipt that the filters keep. By itself, that took the uncalibrated estimates of those sets from 0.71 to 1.12 times
their encoded size. Calibration had hidden the error from `none`, but it stops once a hub holds columns.

Three smaller changes came with it, and were not measured apart.

| Change | Why |
| --- | --- |
| Demand is broad at 1.25 reads for each fetch, not 1.5 | The first burst of all templates stayed below 1.5, so no column was copied for several minutes. |
| A batch is a tenth of the earlier ones, not a fifth | 3 MB of one hub's budget were unspent at the second burst. |
| With broad demand, at most a million rows replace an aggregate of half their size | Joins of shipments and deliveries sent 560 kB of nearly raw rows, and then the same rows as columns. |

| Run | Aggregates, MB | Total once converged, MB | Converged after | Reads that needed a site, minutes 15 to 60 |
| --- | --- | --- | --- | --- |
| 805af28c; its answers were not checked | 7.8 | 73.3 | 32 minutes | About 2% |
| b42094b5 | 6.2 | 71.7 | 29 minutes | About 0.7%: 1.8% until minute 30, and then none |
| 7c96c56c, at a load average of 200 | 7.1 | 72.9 | 32 minutes | Not recorded |

Against the measured `none` after equal numbers of reads, the second run peaked at 1.9 times, so this slack is used up. The cost is that hubs decode the same columns earlier: 1.45 us a row in two tiers, with a flat profile.
At four hotels, 100 unrelated queries still copied nothing. `carpool demo` saved 54%, and 52% with the earlier policy classes in the same build; 805af28c had saved 62%.
These are single runs under load, and their `none` ranged from 816 to 1,013 kB. So the thresholds are not the cause; the new estimates and the price of a transfer were not separated from noise.

Two thirds of the second burst's remaining site reads are year-long sums. Product and amounts for all dates take 19 MB, and the bound allows about 28 by then, of which recent customers and the other tables need half.

**The floor.** The first burst needs 3.6 MB of aggregates unless it waits for columns, and [commit reports](change-log-codec.md#the-floor-of-a-converged-link) need 1.0 MB in 8 hours. With the central copy's 65.7 MB that is 1.07 times.
The rest of the distance is 2.6 to 3.5 MB of later aggregates, 0.8 for sending columns in steps, 0.6 of reference columns, and the requests.

| Rejected on paper | Why |
| --- | --- |
| Never copy the receipts and times of old dates | It saves 17% of the copy, and so meets the total. But about 0.3% of the reads would need the stores for ever, and wait for any that is offline. |
| Columns of the last five weeks in the first burst | It saves about 1.3 MB, and costs each store 3 CPU-s while the burst waits. |

## Large tables

A diff costs about 100 bytes, so by bytes alone a recurring query needs a large site for ever. 1b320e19 therefore counted each miss's penalty for large tables too, within N/3. That limit
would have been spent, and then rules out a fivefold saving. It is N/10 now. This was reasoned, not measured.

A store of 200,000 lines on 430 days was a bad model of a full-size one: its estimate of 134 MB counted as small, and it was copied whole in 70 minutes.
[customer-sets.md](customer-sets.md#a-full-size-store) has the run on a full-size store.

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

## A more cautious budget, rejected

On the hotel schema the first hour cost more than `none` (19.0 MB), since the copy repays only in the second hour. The
alternative made a part take K / (predicted misses per byte) times its size from the budget. One hour at 5 times real
speed, each run alone on 8 cores, with 3 stores (37.5 million rows); MB in both directions, single runs, answers not checked.

| Workload | Chosen (K = 0) | K = 4 | K = 8 | K = 16 | `none` |
| --- | --- | --- | --- | --- | --- |
| Mixed | 95.4, converged after 20 minutes | 103.1, after 45 | 105.6, after 55 | 113.6, not converged | |
| Drift | 87.8 | | 77.8 | 71.9 | 116.2 |
| Hotels | 24.6 | | 14.6 | 13.4 | |
| Low overlap | | | 18.9 | | 18.4 |

Caution wins the first hour where demand is light, and loses for good on the main workload, where it also keeps the sites
in the queries twice as long. Over four hours the hotels converge at 32.2 MB with K = 0. The change was five lines in
`fundPredictedParts`, and was not committed.

## The rules and their thresholds

Demand is *broad* once a site has had 128 misses and 256 shared reads, and a fifth of all reads were shared. A miss also costs a wait and a scan, whose *penalty* is 32 KiB.
Misses have a half-life of `retention.miss_half_life_s`. They must span 3 versions, so one burst predicts nothing. A table is *large* above 128 MiB at the mean site.

| Rule | Due | Limit on A + M |
| --- | --- | --- |
| Break-even | All steps, once A reaches 80% of C | 2N |
| Prediction | A step, once the bytes of its recent misses reach a third of its size | 2N with broad demand, otherwise 1.03N |
| Small table | All steps, once demand is broad and the recent misses with their penalties cost more than those | 2N |
| Large table | As for a prediction, with the penalties and broad demand | N/10 |

A query waits for columns in place of its aggregate if they cost less, or if the aggregate is a large part of columns that are nearly due.
With broad demand, half of their size is enough if they have at most a million rows.
Sites with over 8 times the median's rows are pooled apart, and a site with under an eighth of the most missed one's cost is left out.
