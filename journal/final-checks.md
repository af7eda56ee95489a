# The checks after the last fixes

They ran at 2e85b11c, on a busy machine. Two small product changes followed: [a view's identity](bugs/recreated_view_changes_rows_at_one_version.md), and [a wait of `cluster up`](bugs/interrupted_removal_strands_coordinator.md).

## The record

A model that wrote none of the product recorded clients' requests under 77 overlapping faults, in three runs, and checked them with a checker of its own. That checker reported five planted defects.
It compared 8,893 answers and 11,866 commit replies, and found no wrong row, no changed outcome, and no lost or repeated write. **The check still fails, with six explicit errors:**

| Count | Error |
| --- | --- |
| 4 | [A waiting join with a saved table](bugs/recovery_fails_waiting_saved_table_query.md) got 72000 or 40001. |
| 1 | A sorted result whose hubs had been wiped got 410, 1.3 s after a column was widened. `ResultRecomputer` does not retry a 55000, which may be the cause. |
| 1 | A join got 55000 for a column that it does not read, 1.4 s after a widening, at a site whose clock was 2 hours behind. |

Four attempts reproduced neither of the last two. Sixty more flags were only reviewed: 51 answers named or excluded healthy sites around hub faults and [schema changes](bugs/schema_change_excludes_healthy_site.md),
8 understated their age at unread sites with versions ahead, by up to 587 ms among those inspected, and a cut-off coordinator served one stored result.
Two exemptions were added after the runs, and removed three flags: a refused `accept` when no commit was lost, and a `min_version` that a coordinator a day behind refused.
310 reads with 410 were excused, for `random()`, recovered or removed sites, and changed columns. The record has no PostgreSQL source, overload, restore or upgrade, and no limit on waits.

## Reproductions

Of the 242 scripts of earlier bugs, unadapted, 239 passed, among them all 59 of the bugs that were open at 4b4bc3cf. Two show stated limits: an offline site accepts a removed user, and a restored one can commit below a closed version.
`union_of_40_averages_never_finishes` fails its limit of 3 CPU-s after the answer, although the query is answered. On a quieter run the hubs took 2.6 s, its control 2.8 s and 4b4bc3cf 2.3 s, for heartbeats and the JIT. The controls were not run.

## Upgrades

A second model's script upgraded clusters of 0ee5987, 9749675, 77df4f52 and 4b4bc3cf, each after a stop and after a kill under writes, and compared all rows with PostgreSQL. That of 4b4bc3cf had saved tables with past versions, views, roles and grants.
At 4b9ed3ea all eight passed. At 2e85b11c, on four cores that other clusters shared, seven did: in the eighth a coordinator was not healthy within 120 s, and no data differed. The script accepts 72000 for some versions from before an upgrade from the first three.
