# Comparing a real cluster with PostgreSQL

## Problem

The compiler was compared with PostgreSQL in one process, on data that never changed, and the replay's oracle checks
fixed templates under a realistic writer. Neither aims at retained cells: a cell goes wrong when a commit hits exactly its
extremum, its lookup or its date, or lands while it is being read.

## Choice

`DifferentialIT` runs DML in PostgreSQL, captures the changed rows with a trigger, and commits them to the site. Each commit
passes the previous version as `min_version`, and keeps a REPEATABLE READ snapshot open. So an answer at any version has
exactly one expected result, also while commits land. Queries and transactions come from small grammars, because
independent random queries rarely overlap enough to share a cover.

The first data set gave no difference in 40 rounds, but the hubs' counters showed that it never read a derived roll-up,
and replayed the log in under 5% of one hub's updates. A second data set with 8,000 sales lines, and
`retention.min_rollup_cells=1`, found the worst defect below in its second round.

## Defects found

| Symptom | Cause | Fix |
| --- | --- | --- |
| One sum of 144 lacked two rows that a later commit deleted | DuckDB's driver prepares and executes in two auto-commit transactions. The plan had dropped the history table by its statistics, and then the delete moved the rows there. A stress test got 86 of 2,768 reads wrong | One transaction for both: 0 of 2,334 |
| `1 day` where the row had `24:00:00` | Cells grouped and matched keys by equality | `SqlType.toIdentitySql` in roll-ups, diffs, patches and reference corrections |
| `0` where the row had `-0` | DuckDB decodes a sorted column from its sort key, which normalizes the sign | Cells and change logs sort by `least(x)` |

The first defect also works the other way on a hub: a segment filter that statistics prove true is dropped, and a
concurrent insert is counted. The same seed did not repeat it. It was first read as a patch applied twice, which gave the
same wrong sum, and reading the store's code found nothing; a 20-line experiment on DuckDB did.

## Runs after the fixes

Each answer is compared text for text. The machine's load average was above 150 on 32 cores, so there are no timings.

| Data | Seeds | Answers | Differences |
| --- | --- | --- | --- |
| 8,000 sales lines, `sharing=full` (seed 4 with `retention.budget_mib=40`) | 2, 3, 4 | 6,240 | 0 |
| The irregular schema, `sharing=full` | 0 | 2,160 | 0 |
| The first data set, `sharing=none` and `window` | 5 | 678 | 0 |
| 100,000 sales lines at one site, `sharing=none` | 6 | 288 | 0 |

The hubs build few derived roll-ups on this data (about 1% of scanned cells or less), and no node fails during these runs.
