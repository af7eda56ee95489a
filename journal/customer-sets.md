# Sharing sets of customers

## Problem

An exact count of distinct customers across stores needs each store's set. A month of one typical store has 23,000 customers at 21 bits
each: 14 for the gap to the next card number, and 6 for the row count. The sets grow with the store, while aggregates by product saturate, so they
are most of what a large store sends.

## Method

The production planner, store and codecs ran in one process, as in [materialization-policy.md](materialization-policy.md), on the 8,048 queries of 8
hours of `dashboards` that group or count by customer. The store was a typical one, with the rules for small tables and break-even turned off, as they
are in effect for ten years of a dense one. Multiply by 12 for 300,000 lines a day. Single runs; MB of encoded payloads.

| Policy | First hour | 8 hours |
| --- | --- | --- |
| `none` | 19.2 | 167 |
| Each distinct fragment once | 10.1 | |
| Columns once recent misses equal their size | 10.0 | 22.2 |
| Columns once they reach a third of it (chosen) | 12.2 | 15.1 |

So the columns are what shares the sets: 150 days, of this year and the same weeks of last year, serve nine tenths of the reads. Nothing older is copied.

## On a cluster

One store of 300,000 lines on each of 430 days, a warehouse, and the first 40 minutes of the trace at three times its speed, on four cores. One run, answers not checked.

| MB after | Aggregates | Columns | Diffs | Change log | Requests and reference columns |
| --- | --- | --- | --- | --- | --- |
| 25 minutes | 32.5 | 38.9 | 0.7 | 0.08 | 0.4 |
| 40 minutes | 37.9 | 112.3 | 0.7 | 0.12 | 0.4 |

Templates about customers caused 85% of the bytes that were charged to queries. After about half an hour the misses had cost more than the rest of this short history, so
it counted as a small table. Ten years would not.

## A shared dictionary

In the prototype, both ends keep the sorted values of a key that have crossed the link, and a transfer sends ranks and the new values. The first hour's
transfers were encoded again in that way.

| Transfers | Now | Ranks and dictionary |
| --- | --- | --- |
| Each distinct fragment once | 10.0 | 5.8 + 0.2 |
| The chosen policy's aggregates | 4.4 | 2.6 + 0.2 |
| A typical store until it is copied | 1.5 | 0.8 + 0.2 |

I expected a factor of three. The largest transfers are by customer and category, where a card number is already shared by 19 cells. The gain is 11% of
a large store's 8 hours and 2% of a typical store's, for a state that both ends must agree on across spools, concurrent transfers and failovers.

9b54b0b2 built it without that agreement. Only the site assigns codes, in the order of first use, so the dictionary only grows. A payload names a prefix of it, and any hub reads the part that it lacks.
A restarted site has a new dictionary id. It costs a round trip for new values, about 48 bytes of heap for each at the site, and at most 1/32 of a hub's heap. The table above is the only measurement of its gain by itself.
`none` and `window` do not use the dictionary, since their hubs retain nothing; this entry first said the opposite. Three sets of customers took 14%, 42% and about 53% fewer bytes
with it than in `none`. So a `none` that kept dictionaries would be roughly a quarter to a third cheaper, and every ratio against it that much lower. That was not run.

A first hour at a third of `none`, which is 6.4, needs the dictionary *and* no columns in that hour. The columns then come an hour later, and the total rises.

## A full-size store

8 hours of `dashboards` at 12,000 queries an hour, at 503e8696. [Performance](../docs/performance.md#a-full-size-store) has the command. One run, whose sampled answers equal the oracle's.

| Minutes | Aggregates, MB | Columns, MB | Reads that needed a site | `none`, MB, extrapolated |
| --- | --- | --- | --- | --- |
| 0 to 15 | 19.4 | 25.3 | 61% | 35 |
| 15 to 60 | 21.5 | 67.1 | 17% | 105 |
| 60 to 240 | 10.7 | 10.6 | 13% | 370 |
| 240 to 480 | 10.0 | 0.2 | 9% | 537 |

The total is 171 MB, against 1,048. The prototype had predicted 181. The first hour only equals `none`. A policy that waits would win that hour and lose more later, as the first table shows, so the 8 hours were preferred.
The run's pauses made misses decay faster than their half-life of an hour. The sites held their reference columns from an earlier run, which saved about 0.2 MB.

The first sample of `none` had 18 wrong answers, in which `stock` counted twice. An uncommitted experiment had built that store's segments from a minimum date, which gave the undated table two partitions. The sample was repeated after their deletion.

## Customers without receipts

The codec predicts a customer from the receipt, so the policy always copied both. `ColumnCosts` could not price the customer alone: 40% of its values are NULL, and those rows stay
interchangeable. It now prices the rows with a column's most frequent value apart from the others. Bits a row, from `bench/links/ColumnBenchmark.java`:

| Step | 300,000 lines a day | Estimated | 25,000 lines a day | Estimated |
| --- | --- | --- | --- | --- |
| Date, product, promotion and amounts | 1.87 | 3.34 | 4.65 | 4.51 |
| Then the channel | 0.47 | 0.54 | 0.77 | 0.84 |
| Then the customer | 7.62 | 8.13 | 6.21 | 7.27 |
| Then receipt and time | 5.08 | 3.37 | 4.38 | 3.60 |

A tier now ends where further columns add 2 bits a row, so a large store can leave a third of its columns at the site. Each further tier rewrites its segments, for 0.5 to 1.1 us a row at the hub.

The sample has less than one day of a large store. So it overprices the first step and underprices the last, and one factor for the table made the last worse: receipts were estimated at 1.3 MB and
took 2.6. `SizeCorrections` therefore learns a factor for each step. Its gain by itself was not measured.

One store of 100,000 lines on each of 460 days, counted as large, for the first hour of `dashboards` with all templates at 12,000 queries an hour. Single runs; each agreed with the oracle.

| MB | Aggregates | Columns | Total | `none` divided by it |
| --- | --- | --- | --- | --- |
| `none`, extrapolated with a standard error of 2.2 | | | 58.8 | |
| Only aggregates (`retention.materialization=never`) | 35.3 | 0 | 38.1 | 1.54 |
| Before | 15.8 | 19.5 | 36.5 | 1.61 |
| b42094b5, which also has [the larger budget](materialization-policy.md#the-budget-was-underestimated) | 12.1 | 21.6 | 34.9 | 1.68 |
| The best columns in hindsight, computed | 6.5 to 8.8 | 12.6 | 20 to 22 | 2.6 to 2.9 |

I expected a quarter off the first hour. With all templates, customers are also counted by the hour, so the policy still copied the receipts of 70 days, at half their true price.

The full-size run, repeated at 6267d145 on a new store of the same rows. One run, whose sampled answers equal the oracle's. That commit also has other changes to the planner and the sites.

| Minutes | Aggregates, MB | Columns, MB | Reads that needed a site | Before |
| --- | --- | --- | --- | --- |
| 0 to 15 | 17.8 | 14.3 | 54% | 61% |
| 15 to 60 | 20.3 | 56.4 | 35% | 17% |
| 60 to 240 | 12.9 | 5.2 | 24% | 13% |
| 240 to 480 | 20.8 | 9.4 | 19% | 9% |

The first hour fell from 135 to 111 MB, but the 8 hours only from 171 to 165. **The cost is that twice as many reads need the store**, and the eighth hour takes 3.6 MB against 2.1.
The probable cause is that amounts, receipts and times no longer come with the customers: of about 160 days that arrived as product and customer alone, about half never got their amounts. Their misses are small, and `WAIT_LIMIT` allows nothing for them until N is ten times the spent bytes, which 8 hours do not reach.
That was not confirmed. Raising that limit to N/6 is the next thing to try.

### The bound on the first hour

The last row starts from every transfer of the run with only aggregates, and spreads its bytes evenly over its dates. For each date it then takes the cheapest of the 16 combinations of product, amounts,
customer and receipt, at their measured bits, plus the transfers that the combination does not serve. It adds 1.1 MB for the other tables and 0.9 for reference data and requests. The range is whether
the transfers under 3 kB, 2.3 MB, disappear.

That favours hindsight twice: the columns arrive before the first query, which the twofold bound forbids, and a set of half the dates costs half, though sets grow more slowly. It still falls short of
a third of `none`, which is 19.6. The reason is that the latest 92 days are read for 11 to 40 bits a row in that hour, and their columns cost 7 to 15.

It bounds this design, aggregates and columns, and not every possible code. The policy is 1.6 to 1.7 times above it, and no online rule for ski rental guarantees less than 1.58.

| Not built | Why |
| --- | --- |
| A base aggregate by date, customer and category | It takes 4.2 bits a row against 7.2 for product and customer, and by my estimate serves three fifths of their misses. |
| Columns encoded given the retained aggregates | A month by customer and category holds at most a quarter of those columns' bits, and sampling rows under such sums has no simple code. |
| Sets without row counts | The counts are about a third of a set. They let a hub apply deletions, and `none` would save the same share. |

## Reference changes

Fetching a moved product's rows once, in place of a diff for each aggregate, was rejected on paper for large stores. A product has 27,000 rows on average
in ten years, or about 100 kB, and one moves every 15 s: 24 MB an hour. A diff costs about 100 bytes, and only when its aggregate is read: under 1 MB an hour.
Bringing all retained aggregates up to date before each version would cost a diff for each of up to 4,096, every 10 s.
