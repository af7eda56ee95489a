# Changing the schema of a running cluster

## Problem

A new column meant wiping and copying every site. Nodes also never compared their schemas: after `numeric(10,2)` became
`(12,3)` at one site only, 1.00 + 1.234 gave 2.23. About forty classes held the catalog as a constant, and hubs, sites and
planners all keep data that is derived from columns.

## Decisions

**How derived data stays right.** The first idea was a generation number for each column, which every holder would have to
store and compare. One forgotten cache would then give a wrong answer. Instead, the generation is part of the name: a
widened or re-added column is `amount#2` everywhere below the binder. Holders need no check, and only collect garbage.
The price is that a widened column crosses the links again, and so does a table whose key is widened.

**A store that lacks a column.** Two designs were considered, and only the second was built.

| Design | Consequence |
| --- | --- |
| The site serves placeholders, and the backfill is a commit | Every hub must know durably which answers to refuse, and the change log carries every row of the table. |
| The site refuses the column, and the backfill writes in place | No hub ever holds a placeholder, so nothing is invalidated. A shared cover can fail because of another query's column, so the fragment then falls back to its own definition. |

Site 0 is the exception, since hubs copy its tables whole. Its reports carry the columns' states, and hubs check each query.

**Synchronizing a backfill with the stream.** Pausing the stream would make every query stale for as long as the read takes.
So the stream runs on and carries the column for the rows that it writes. The backfill takes a snapshot, waits for a
heartbeat, and fills only the rows that no later commit has written. An update with an unchanged TOAST value copies an
unfilled value, so its key is read again in a further pass.

**Not built:** skipping the comparison when `attmissingval` equals the declared default. A column that was added under
another name, filled and renamed has the same `attmissingval`, and other values.

## Measurements

Single runs on a shared 32-core machine, at load averages of about 90 to 130 for the timings.

| Step | Result |
| --- | --- |
| A site with 21.5 million sales rows adds two columns, or widens one | 1.2 to 1.4 s |
| `set-schema` on five sites with 43 million sales rows, during a replay | 6 to 14 s |
| Backfill of one `integer` column of 3 million rows from PostgreSQL | 7 s |
| PostgreSQL rewrites that table for a wider `numeric`; time until the next answer | 52 s, half of it reading the table again |
| Two retained queries, repeated after columns were added to `sales` and `products` | 0 bytes from the stores; site 0 sent its 17 kB again |
| A replay of 3,939 queries and 224 commits through two changes, one of which widens `product_id` everywhere | No failure; 164 answers compared with the oracle, no violation |

## What failed

- The first version altered a site's tables only once no reader was open. A scan that hung in DuckDB then blocked the change
  and the site's writers for good. The wait is now bounded, and a change that only adds does not wait.
- I assumed that garbage is harmless until it is collected. But hubs still listed aggregates of a dropped name, the planner
  chose them as covers, and 2 of 6,863 finished queries failed. Hubs now filter the list.
- Column transfers named a dropped column as given until the site's next version, and each refusal suspended
  materialization for 30 s.
- A test that read its own write at a wall-clock `min_version` missed a row. A repair merges transactions into one later
  version, so only `/v1/commit_version` gives a sufficient one.
