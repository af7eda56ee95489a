# Integer date keys

## Problem

Only a `NOT NULL` date partitioned a site table. On a star schema `EXPLAIN` showed `dates: all` for every fragment. So
each period was another definition, sites built no pre-aggregates, the date dimension was copied to every site, and a
hub could copy a table only whole, and not at all above 32 million rows.

## Design

Everything below the compiler already used 32-bit dates. `DateRanges` now maps any value of the date column to one: NULL
is the least, and keys are clamped to the rest. The mapping is total and ordered, so any column partitions a table exactly.

| Question | Choice | Rejected, without building it |
| --- | --- | --- |
| Extreme keys | The two clamped dates stand for many keys. The Java engine leaves a scan that needs their value to DuckDB. A filter that resolves to one makes the leader compile the query again without date keys. | 64-bit ranges touch every message and still have no room for NULL. Refusing such rows would let a guess about names reject data, and 2147483647 is a plausible sentinel. |
| `yyyymmdd` | The key is the date. Statistics list the ranges that have rows, with gaps up to 31 filled, and estimates count only those. | Converting to days needs the format, and fails on keys such as -1. |
| Which column | Chosen from names and foreign keys, stored in the table, and part of the catalog's digest. | Choosing at each start would change the meaning of retained segments whenever the rule changes. |
| Timestamps | Later: a [hidden date](time-conditions.md#the-hidden-date). | The engines, covers and pre-aggregates treat the date column as constant within a date. A timestamp needs a derived column, and a bound within a day must also stay a predicate. |

## Measurements

`generate --hotels` with 4 hotels and 7.2 million rows, 2 hubs, no commits. The figures are MB in both directions, from
the ledgers of single runs of `carpool replay`. The load average was 70 to 190, so waits are left out.

| `--rate` | Queries | `none` before | `full` before | `none` after | `full` after |
| --- | --- | --- | --- | --- | --- |
| 500 | 503 | 1.04, 1.01 | 0.87 | 1.13 | 1.30, 1.02, 1.12 |
| 10000 | 9,850 | | 21.5 | 19.0 | 26.3, 25.5 |

The materialization policy changed between the runs of `full`; the last figure of each cell has the latest policy. Over four hours at
the higher rate, `full` had moved 25.5, 31.9, 32.1 and 32.2 MB. In one hour `retention.materialization=never` moved 8.9 MB
and `always` 24.6 MB.

**The guess that missing dates made `full` worse than `none` was wrong.** A few distinct counts and medians cause most
bytes, and they cost the same with dates. At the higher rate the policy copies the columns within the first hour, as it
predicts eight hours of misses. That loses in the first hour and wins from the second. The columns cost 27 bits a row,
since items and minutes are random. At the lower rate a third of the bytes go to the sites, probably as the guests' columns.

`none` got 0.1 MB worse through one query. It now ships its guest keys (107 kB, estimated at 46 kB) instead of causing
the copy of a reference column, which a later query causes anyway. The size model assumes that a sum follows from the finest
key, as a price does from a product, and is 2 to 4 times too low for sums by guest.

A second schema had 2 sites of 1.1 million rows, nullable `yyyymmdd` keys and a dimension of 73,049 days:

| Query on a new cluster, in this order | Bytes before | After |
| --- | --- | --- |
| Categories of one month | 16,197 | 2,792 |
| All years, by year | 614 | 10,021 |
| All Saturdays | 17,511 | 1,124 |
| Two weekdays | 356 | 1,338 |

Selecting a weekday over 200 years gives 10,000 ranges. The link's compression shrinks them to 500 bytes a site, and the
SQL predicate is a binary search, but the last query took 1.4 s instead of 0.3 s.

On Bodega (5.3 million rows, a cold burst of 600, three alternating runs) the sites used 53, 55 and 55 CPU-seconds before
and 50, 56 and 56 after, the hubs 65, 73 and 69 against 66, 72 and 67. The bytes were within 2.5%.

## What failed

Replacing a cover's key `dates[date_key].calendar_date` by `date_key` makes it sliceable, and three of the fifteen largest
transfers had that key. With `never` it gave 9.05 MB against 8.91 MB, since the planner then widened more covers by the
date. It was not kept.

The new differential grammar found a wrong answer on any schema: a hub counted the groups of a changed date twice, because
their summary had no date key.
