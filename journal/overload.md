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

## Cold starts

An 8-hour replay at 24 times the speed, 167 queries a second from an empty cluster, needed `admission.max_backlog_ms=400000`.
A cold cluster finishes nothing until its first transfers arrive, so its rate of completions measures latency and not
capacity. At that rate the queue passes 3,000 after 18 s, which counted as an overload, and the running limit falls to 128.
That is derived from the code; the long replay was not repeated.

| Option | Outcome |
| --- | --- |
| Ask the hubs which queries wait for links | Not built: links and sites can be overloaded too. |
| An overload once half of the first queries have finished and the queue still grows | Not built: in a cold burst the cheap half finishes early. |
| The same at 90%, judged at once | In simulation it refused 167 a second in the very second in which a transfer released them. |
| The same, judged 5 s later | Chosen. `AdmissionControllerTest` simulates ten cold starts. |

The cost is a longer transient: a real overload is admitted for 15 to 30 s, or up to 15,000 queries, which then have to drain.

These runs use `excess_load.py` on 2 small stores and a warehouse, with heaps of 512 MiB, hubs and sites on 2 or 3 cores, and a load
average of 40 to 260 on 32 cores. Each ran once.

| Cold burst, beside 25,000 mixed queries an hour | Refused | Median wait | Last answer |
| --- | --- | --- | --- |
| 2,000 | 0 | 39 s | 48 s |
| 10,000 | 0 | 122 s | 238 s |

## Ten times the warm capacity

The cluster is warmed in a closed loop of 1,024 queries, and one user then offers ten times its goodput for 150 s. A
second user sends 2 queries a second, and a third replays the mixed workload and commits.

| Version | Result |
| --- | --- |
| 10,000 statements that repeat | Caches took over during the overload, and goodput rose from 268 to over 1,000 a second. Every statement now has its own text. |
| One queue for the compiler | The light user waited a median of 44 s, as long as the heavy one: the leader's compiler was the bottleneck. |
| The compiler takes the users in turn | See below. |

| Seconds at 2,518 offered a second | 15 | 30 | 45 | 60 | 75 | 91 | 107 | 122 | 137 | 150 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Goodput a second | 211 | 248 | 216 | 216 | 227 | 217 | 202 | 172 | 226 | 212 |
| Backlog, s | 36 | 27 | 17 | 8.0 | 7.9 | 8.1 | 9.9 | 8.2 | 8.0 | 8.1 |
| Light user's median wait, s | 2.1 | 2.4 | 1.9 | 2.5 | 1.9 | 2.0 | 2.0 | 2.5 | 1.8 | 1.9 |

That run used `--cases excess --warm-up-seconds 270 --seconds 150 --mixed-rate 7200`. Goodput averaged 215 a second, which is
85% of the 252 before it; the worst interval had 68%. The closed loop gave 214 afterwards. All 314,456 refusals had `Retry-After`.
The client could not send 8% of its queries, in the first 30 s, because 3,000 submissions were unanswered. The other two users
were never refused, and the light one's p99 was 14 s. No query failed, and the largest process had 854 MiB resident.

## Doubling load and bulk corrections

`excess_load.py --cases doubling --set snapshot.interval_ms=1000` doubles one user's rate until it is refused, and then stops.
It ran once at 35854ba2, on 4 stores and a warehouse with 5.7 million rows, 3 coordinators, 2 hubs and 4 busy cores.

| Offered a second | Closed loop | 172 | 344 | 689 | 1,378 | While refusing |
| --- | --- | --- | --- | --- | --- | --- |
| Goodput a second | 330 | 171 | 341 | 450 | 424 | 442 |

Throughput did not collapse, but the admitted queries had a p99 of 34 s. Right after the load stopped, another user's query took
0.44 s. The backlog drained in 18 s, and the first user's next query took 0.05 s. The oracle agreed with the 111 answers that it
compared, all of the replay that ran alongside.

Writes do collapse it. Four sites of 200,000 rows each corrected 40,000 rows in one transaction after another, beside 16 clients.

| Answers in 15 s | Before the corrections | During them | After them |
| --- | --- | --- | --- |
| Without the repair of [`standby_undoes_bulk_change`](bugs/standby_undoes_bulk_change.md) | about 1,400 | down to 5 to 37, and once 0 | 100 to 190 after 75 s, with every read at the sites |
| With it | 733 | 200, 64, 31, 14 | 837, 974, 1,244, 1,187 |

No query failed or waited more than 30 s, and none of 13,000 answers was wrong. The fall during the corrections remains: the sites
used half of the cores, and computing the net changes of each version took 38% of a hub's samples.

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

A query just below the size limits is harder. In `excess_load.py`, one analyst sends 20 queries a second, each for all
rows or for 100,000, beside a light user and the mixed workload with its burst.

| Version | Result |
| --- | --- |
| Admission alone | Both hubs ran out of heap within about a minute, before the backlog counted as an overload. |
| Two slots for each user, and the waiting queries count as backlog | No node failed, but 1,893 of 5,220 mixed queries were refused, since the cluster counted as overloaded. |
| They do not count, and the analyst gets 429 past 64 of them | The analyst got 208 answers and 2,727 refusals in 150 s. The light user got all 300, with a median of 0.11 s and a p99 of 10 s. 2 mixed queries were refused in the whole run, which included an overload. The largest process had 937 MiB resident. |

The slots cover only queries that return raw rows. Many concurrent aggregates with nearly a group for each row were not tried.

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

A first soak of 26 minutes committed too little: the ledger, the commit log and DuckDB's log were still below the sizes
at which they are rewritten. The ledger's threshold went from 1 MiB to 64 KiB, and the history is now purged at a tenth of
its retention instead of every 10 minutes.

`soak.py --minutes 65 --rate 18000` ran at commit 020e74c, on 2 small stores and a warehouse, with heaps of 512 MiB. It had 39 kills, 40
pauses and 33,443 commits. These settings are scaled down so that their plateaus fall within the hour:

| Setting | Soak | Default |
| --- | --- | --- |
| `query.retention_ms` | 120,000 | 3,600,000 |
| `raft.snapshot_entries` | 1,000 | 20,000 |
| `site.history_retention_s`, `reference.retention_s` | 300 | 43,200, 86,400 |
| `site.idempotency_key_count` | 1,000 | 100,000 |
| `ledger.retention_s`, `retention.history_s` | 180 | 10,800, 3,600 |
| `transfer.spool_expiry_s` | 60 | 600 |
| `retention.budget_mib` | 256 | 32,768 |

The machine's disk was filled by another program in minutes 57 and 64, which tore two lines of the history and ended the
replay with an error. The check therefore covers the first 64 minutes, without one query whose submission was lost: 19,007
queries, all answered, with no violation among the 1,901 that were compared with the oracle. Over the whole run the median
wait was 0.15 s and the longest 30 s, and 96 answers were marked stale.

| Largest value in minutes | 0-13 | 13-26 | 26-39 | 39-52 | 52-65 |
| --- | --- | --- | --- | --- | --- |
| Raft log, KiB | 10,188 | 10,040 | 7,940 | 7,940 | 8,768 |
| Retained cells, MiB | 255 | 255 | 255 | 255 | 255 |
| Results, KiB | 1,200 | 1,544 | 1,468 | 1,528 | 1,536 |
| Largest store: history rows | 11,106 | 10,636 | 10,601 | 10,696 | 10,605 |
| Its ledger, KiB | 44 | 64 | 76 | 72 | 76 |
| Its commit log, KiB | 4,004 | 4,056 | 4,148 | 4,056 | 3,744 |
| Its DuckDB log, KiB | 6,676 | 13,708 | 16,224 | 10,160 | 16,336 |
| Its spool, KiB | 4 | 4 | 4 | 4 | 228 |
| Coordinator: MiB resident | 516 | 507 | 539 | 546 | 591 |
| Threads, open files | 59, 588 | 56, 259 | 57, 396 | 56, 171 | 56, 262 |
| Hub: MiB resident | 713 | 711 | 776 | 892 | 893 |
| Threads, open files | 54, 95 | 53, 95 | 53, 95 | 53, 95 | 53, 95 |
| Warehouse: MiB resident | 270 | 314 | 329 | 331 | 335 |
| Threads, open files | 45, 82 | 45, 83 | 45, 83 | 45, 83 | 45, 83 |

The coordinator, the hub and the warehouse were paused but never killed. Disk, threads and files level off. Resident
memory still rises slowly, and the hub's smallest heap sample went from 57 MiB in the second period to 91 MiB in the last, so
this run does not exclude a slow leak. Its two caches can hold 96 MiB. Transfers were too small to load the spool.

That commit precedes the hubs' Java cell store and the sites' pre-aggregates. A soak of 22 minutes with both, and with 26 faults,
answered all 6,825 queries, and the 683 that were compared were right. Its longest wait was 33 s.
