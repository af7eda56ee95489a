# Overload, oversized queries and disk errors

All figures come from the scripts in `bench/overload`. Each cluster was pinned to 4 cores of a 32-core machine with a load
average of 140 to 330, and shared them with the soak. Capacity therefore drifted within a run, and each case ran once.

## Admission

`excess_load.py` sends a cold burst of 2,000, measures closed-loop goodput, and then offers ten times that as one user,
while a second user sends 2 queries a second. The chain has 3 small stores, and all queries are distinct.

| Version | Result |
| --- | --- |
| The leader estimates the backlog from its running attempts | It reported 3.6 s and 10 s while waits were already 8 s and 20 s and rising. Nothing was refused in the first 30 s, and the client later ran out of its 20,000 sockets. |
| Each coordinator divides the unfinished queries by the completion rate | Refusals began within 15 s. Goodput then fell from 53 to 2.6 a second for one interval, and averaged 36. The light user was refused 59 times, and its p99 was 131 s. Another cluster was starting on the same cores, so this overstates the fall. |
| Also a running limit at the leader, with users in turn | See below. |

The first estimate did not see queries that waited for the compiler, and skipped intervals without a completion. The second
version still left 3,000 queries at the hubs in arrival order. Snapshots older than 45 s run again, which probably wasted
that work, and the light user's slow queries counted against its own share.

| Seconds at 489 offered a second | 15 | 30 | 45 | 60 | 75 | 90 | 105 | 120 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Goodput a second | 45 | 53 | 62 | 90 | 141 | 187 | 205 | 191 |
| Backlog, s | 72 | 69 | 52 | 18 | 7.9 | 8.0 | 8.1 | 8.1 |
| Light user's median wait, s | 6.2 | 17 | 1.2 | 1.5 | 5.2 | 6.2 | 6.8 | 8.6 |

Closed-loop goodput was 49 a second before and 156 after, because the JVMs and the hubs were still warming up. The load
was thus ten times the capacity at first, and 2.4 times at the end; ten times the warm capacity was not run. The 2,000
of the cold burst were all admitted. The light user was never refused, but its p99 was 32 s: the 3,000 queries that are
admitted as a possible burst are at the hubs before anything marks them as an overload. No query failed or was stale, every
refusal had `Retry-After`, and the largest process had 1.5 GiB resident with a heap of 1 GiB.

A running limit at all times would remove that transient. It would also split a cold burst over windows, and hold warm
queries behind those that wait for links, so it applies only during an overload.

## Raw rows

`query_limits.py`, on 23.5 million sales lines in two stores.

| Option | Outcome |
| --- | --- |
| Limits on actual bytes only | A site must first encode 512 MiB, at about 1 MB a second. |
| Refuse by estimate, with a margin of 30 for predicates | `sales JOIN products` has a predicate, so it passed and ran into its 60 s timeout. No margin fits both that and a narrow range of timestamps, whose selectivity is a guess. |
| Count the rows first | Chosen for queries that return raw rows. The count is exact, and shared like any other aggregate. |

| Query | Outcome | Seconds | Bytes from the sites |
| --- | --- | --- | --- |
| `SELECT * FROM sales`, also sorted or with a filter that keeps every row | 54000 | 0.2 to 0.5 | at most 132 |
| The same joined to `products` | 54000 | 33, with three clusters on the cores | 431,221, with the first reference copy |
| A window function over every row | 54000 | 0.7 | 0 |
| One minute of timestamps; `LIMIT 10` | 39 rows; 10 rows | 1.7; 1.2 | 825; 440 |
| 1,022,708 rows of 13 columns, all pages read | succeeds | 35 | 5,708,750 |
| Five statements and two transactions past their limits | 54000, 54001, 54011, 413 | at most 1.0 | 0 |
| A billion generated result rows | 54000 | 2.9 | 0 |

`result.max_mib` went from 128 to 256, since a million rows of 13 columns are close to the former. The first `EXPLAIN` of a
raw-row query also made the planner count on that cover, so later queries were planned on it at an estimated 0 bytes. A
cancelled query did the same. Both now take their covers back.

| Case | Result |
| --- | --- |
| One of 300 queries divides by zero | It fails with 22012, and 299 succeed. |
| A cancellation and a timeout on a transfer of 2.8 MB | A third consumer succeeds. Without one, the hub closes the window within 0.1 s and the sites send nothing. |
| An HTTP client and `psql` stop reading a million rows | 299 other queries take a median of 2.21 s, against 2.32 s, over 9 runs each. |

## Disk errors

DuckDB invalidates a database after a failed checkpoint, Ratis stops after a failed write, and a failed fsync proves nothing
about later ones. Repairing each in place needs three more state machines. The cluster already survives a crash of any node,
so a supervisor closes the node and starts it again. It does so in the same process, because `cluster.json` records the pid
and a local cluster has no service manager.

The first scenario exercised only the hub: small writes at the site and the coordinator fitted into allocated pages, and
corrupt cells were still in DuckDB's buffer cache. It now sends large transactions and statements, to a hub with 128 MiB.

| Fault, for 15 s | Probe queries | Healthy and answering after the fault |
| --- | --- | --- |
| A hub's disk is full | 10 succeed; 1 fails with 53100 | 2.9 s |
| A site's disk is full | 7 succeed; 1 fails with 08006. Its 8 transactions get 500 or 503. | 2.0 s |
| A coordinator's disk is full | 17 succeed | 3.1 s |
| `cells.duckdb` is corrupt | 24 succeed; the hub restarts once | 0.9 s |

The replay beside them had 138 answers, all equal to the oracle's, and one error, 53100. That error is now retried; the scenario
has not run since. Corrupting spool files, result pages and `site.duckdb` made no read fail, so those cases show nothing: the
bytes had probably been read or cached already. `SpoolTest`, `HubResultReaderTest` and `DatabaseTest` cover their detection.

## Slow nodes

`python3 bench/faults slow-node --burst-size 300 --sample 0.2`. With 500 ms added to every fsync of a site, a hub or the
leader, none of 355 queries failed, the longest wait was 7.6 s, and the 76 answers compared in each case were right.

With one of three hubs paused for 80% of each second, no query failed either, and the median wait was 5.9 s. The control
had run first, on a colder cluster, and took 8.4 s, so that comparison is invalid; later runs took 4.1 to 5.6 s. The control
now runs last, and the scenario has not run since. Expect a miss of the 10% target: a query that reads a slow hub's sites waits for it.

## Soak

`soak.py --minutes 26 --rate 7200`, on a build from before the running limit: 17 kills and 9 pauses, and 1,519 commits.
All 3,293 queries were answered, and the 352 compared with the oracle were right. 217 answers were marked stale, and the longest
wait was 98 s; about 400 queries were in flight while two other clusters shared the cores. An hour was not run.

| Size on a node that was never killed | Minute 1 | 7 | 13 | 19 | 25 |
| --- | --- | --- | --- | --- | --- |
| Raft log, KiB | 4,124 | 4,220 | 4,644 | 4,340 | 4,316 |
| Coordinator, MiB resident | 271 | 298 | 461 | 485 | 486 |
| `cells.duckdb`, MiB | 10 | 64 | 115 | 115 | 114 |
| Results, KiB | 48 | 208 | 544 | 556 | 456 |
| Hub, MiB resident | 345 | 481 | 863 | 869 | 843 |
| Site, MiB resident | 202 | 221 | 247 | 241 | 241 |
| Ledger, KiB | 4 | 20 | 44 | 60 | 76 |
| Commit log, KiB | 12 | 52 | 96 | 128 | 172 |
| Site's DuckDB log, KiB | 456 | 692 | 1,052 | 1,120 | 1,200 |

The last three were still growing, below the sizes at which they are rewritten (1 MiB for the ledger, 4 MiB for a commit log
segment), so this run does not show their bounds. Spools stayed empty, and too few rows changed to show that old versions are purged.
