# Timestamps and periods

## Problem

Four kinds of dashboard panel, 14% of the queries, had no range of dates. `sold_at >= now() - interval '3 hours'` read every date under a
definition that was new on each run. `sum(...) FILTER (WHERE sale_date >= ...)` had date literals in its measures, and matched no
materialized aggregate. A table with only a timestamp was one range.

## Relating a timestamp to the date

Nothing declares that `sale_date` is the day of `sold_at`, and one late row must still count.

| Option | Verdict |
| --- | --- |
| A query of `count(*)` by date and by the timestamp's day, at the same version | Chosen. It is additive, so hubs replay it from the change log. It needs no new message, stored format or proof at the site, and it works for `yyyymmdd` keys, business days and offline sites. It costs a second round for the first query of each version and site filter. |
| `min` and `max` of the timestamp for each date | Not built. They need a diff from the site after every commit. |
| The least and greatest difference, in each site's confirmations | Not built. It saves the second round, but one row from 1970 or one NULL makes every date an edge, and an integer key has no difference. |
| No fact: whole dates, plus a correction from the irregular rows | Not built. Each shape's correction is a new definition over the whole history. |

The day query returns runs of at most 64 dates with one offset. Exact runs need a window function, and break at every closed Sunday. One hull
for each offset would let two late rows, years apart, add edges everywhere between them.

The edge is a second fragment whose rows are appended to the same input. A `UNION ALL` in the residual would have needed no change in the
scheduler, but hubs count distinct values in bitmaps only over one input.

A conversion between time zones is bounded by 19 hours each way, instead of by the zone's rules. That adds up to two edges, and only where the
binder cannot move the conversion to the constant: within three hours of a transition, or under `AT TIME ZONE` or a cast of a `timestamptz`.
With a bound of 0, 10 of 250 random queries give wrong answers.

A query that reads `now()` loses its key queries. A top N would rank 90 days again under new SQL on each run, while the whole days are retained.

## Periods

| Option | Verdict |
| --- | --- |
| One fragment for each period in which the conditions are constant | Chosen. Each date is read once, and each fragment is what a plain query over those dates would have. |
| The date as a key, with the conditions in the residual | Not built. A year by product returns 365 times the rows. |
| One fragment for each measure | Only for distinct counts that sites finish. Nested periods overlap, and joins need each row's weight once. |

With `GROUP BY`, the dates between the periods are still read, without measures: a group that has rows only there must appear, with NULLs.

## The hidden date

| Question | Choice | Rejected, without building it |
| --- | --- | --- |
| Storage | Computed by `StoreReader`. DuckDB's range predicates also bound the timestamp, for its zone maps. | A stored column rewrites every store, and touches both sources, imports and backups. |
| Time zone | UTC. A local day is then two edges, and a local month has whole days. | A cluster-wide zone is one more setting that can never change, and a chain spans several. |
| Existing tables | A schema change with a new table name, which the leader commits while every site is connected | Converting the hubs' segments fails for those without the timestamp, and their change logs have no dates. |

So hubs fetch a converted table again, and a chain in which some site is always offline is never converted.

## Measurements

`bench-shard --stores 3 --lines-per-day 5000 --products 10000 --days 730 --rate 10000 --gap 25 --phases cold-burst,later-bursts`, with
`admission.max_backlog_ms=600000`, on 4 cores of a loaded machine. One run each of 83bdc11f, with and without the bounds and the periods.
The two were not measured apart. The 340 compared answers of each run were right. Waits varied twofold between bursts, and are left out.

| Bursts of 800 | Without | With |
| --- | --- | --- |
| Million rows read at sites: cold burst; three later ones | 521; 452, 339, 425 | 139; 22, 21, 8 |
| Million rows read at the hub in the later ones | 53, 78, 110 | 72, 98, 63 |
| Site CPU seconds in those | 5.1, 7.5, 3.8 | 2.9, 4.3, 3.5 |
| Hub CPU seconds in those | 6.3, 8.8, 5.5 | 5.8, 6.2, 3.1 |
| Link MB in those | 0.19, 0.61, 0.15 | 0.14, 0.12, 0.14 |
| Link MB of the whole run; hub disk MB | 6.3; 29 | 6.5; 33 |

**The guess that these panels make the policy copy every date did not hold in so short a run.** It copied `sold_at` for about three months either way.

One store with `sold_at timestamptz` and no date, created by ee364944 and then upgraded, with `retention.materialization=never`. The answers were equal.

| Query, in this order | Bytes before | After |
| --- | --- | --- |
| 7 days by day and product; then 8 | 31,099; 34,840 | 31,099; 6,030 |
| 90 days by product; then twice with a later minute | 16,627; 16,627, 16,626 | 19,553; 2,953, 2,950 |

## What remains

In a burst, 21 to 56 of 800 queries waited for a day query, and their second round queued behind the rest, so `last-hours` still ends about a
second after the median. The leader could run the recent day queries before it announces a version, as it resolves filters.
