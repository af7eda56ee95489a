# Window scheduling and hub execution

The exchange, failover and versions have since changed: see [execution-model.md](execution-model.md).

The scheduler must give a lone query a short wait, keep a burst in one plan, and let no query wait for another's failure.

All figures are single runs on one shared 32-core machine at a load average of 12 to 76, so they show sizes of effects and no more. The cluster had 3 coordinators, 3 hubs and 6 sites of 40,000 rows on loopback. The queries were roll-ups with random date ranges and filters, and the client compared every answer with sums that it computed from the CSV files.

## When a window closes

A fixed window of 1 s would add 1 s to each query, which is the whole warm target. A fixed pause of a few milliseconds would cut a burst into Raft's batches. So the pause that closes a window grows with the window: 1 ms for each query, from 3 ms to 150 ms. Neither fixed rule was measured.

| Load | Windows | Wait |
| --- | --- | --- |
| 70 queries a second, warm | not counted | p50 39 ms, p99 62 ms |
| 2,000 at once over HTTP, warm, 6 runs | 1 to 4; the largest had 1,965 to 2,000 queries | p99 3.5 to 5.7 s |
| The same on processes that had just started, 2 runs | 1 and 2 | p99 9.6 and 12.2 s |
| The same 2,000 again, within one version | no work at the hubs | p99 1.0 s |

Three earlier bursts took 6.9 to 11.9 s at p99. They ran on cold processes at a load average of up to 75, after a `SELECT *` had left raw rows at the hubs.

One warm burst of 3.7 s used this CPU time: roll-ups 10.6 s, SQL compilation 5.7 s, residuals 5.2 s, the scheduler's thread 0.3 s.

## Where identical queries meet

The first plan was a result cache at each hub. That needs identical queries to reach the same merge hub, and still costs their planning and dispatch. The scheduler instead makes them members of one attempt, and they share its stored result.

## DuckDB's threads are the cost of a small query

The guess was that a residual's overhead would be in creating and dropping tables. Scanning the chunks directly removed those, and the profile still showed most samples inside `execute`. One statement over 15 cells, with GROUP BY and ORDER BY:

| DuckDB threads | CPU for each statement, 1 caller | With 8 callers | Wall time for each, 8 callers |
| --- | --- | --- | --- |
| 32 (two runs) | 10.9 and 10.0 ms | 8.9 and 8.2 ms | 0.68 and 1.62 ms |
| 8 | 6.2 ms | 5.1 ms | 0.58 ms |
| 1 | 1.6 ms | 1.7 ms | 0.22 ms |

The setting is global to an instance, so a hub has a second, single-threaded instance for small residuals, and its main instance defaults to at most 8 threads. A warm burst submitted straight to the scheduler fell from 2.1 s to 1.0 s, but that comparison mixes both changes with a simpler residual. Small roll-ups still run in the main instance.

## Interrupting a residual

`Statement.cancel` works only while a result is being materialized, and a materialized result has no size bound. A streamed result can be cut off at the limit, but needs the driver's non-public interrupt. The first version called it without the connection's lock, and the driver refused; the cancellation test caught that.

## Hub failure

A failed attempt keeps its leases on the surviving hubs for 5 s, so that its successor attaches to their transfers. No query failed or was wrong in these runs.

| Fault | 70 queries a second, longest wait | Burst of 2,000, longest wait |
| --- | --- | --- |
| None | 0.10 s | 4.1 to 4.9 s |
| Hub, SIGKILL | 0.33 s | 3.8 s, 1,091 queries replanned |
| Hub, SIGSTOP | 3.4 s | 4.6 s, 664 queries replanned |
| Hub returns with an empty disk | 0.45 s | |
| Leader, SIGKILL | 2.7 s | |
| Leader, SIGSTOP | | 4.1 s |

## A paused site

A hub notices a silent site only while it has a call pending there. After the primary gave up, the planner moved the site to the next hub that still listed it as connected, and the query waited again. With connections to three hubs, the first answer came after 37 s.

The first guess was that one retry at the new version caused this. Removing that retry did not help, because the attempt at the older version went to the standby too. Now the other hubs probe a site as soon as one hub loses it, and count as disconnected from it until it replies. The first answer comes after 15 s, nearly all of it the first hub's timeout, and the next after 0.2 s.

## Simulation

1,000 seeds passed before the site probe and the busy-hub rule were added, and 150 after. The simulation found no defect in the scheduler, so five were planted to test the simulation itself:

| Planted defect | Failing tests of 28 |
| --- | --- |
| The filter cache ignores the version | 28 |
| Staleness ignores the sites' confirmation | 26 |
| A cover is released with its first query | 17 |
| Heartbeats close no leaked window | 11 |
| The older version may be below `min_version` | 8 |

The hubs in it are a model. It missed the paused site above, because its hubs all noticed a lost site at once.

## When a window closes

Every query first enters a *warm window*, which closes at once and places the queries whose data the hubs hold. Up to 128 are planned on the event loop itself. The others move to a *cold window*, whose
planner has its own thread and searches for shared transfers. A cold window closes at a pause in arrivals of 1 ms for each unfinished query of its users, from `window.min_gap_ms` to 150 ms, or after `window.max_ms`.
The latter triples for a user with 200 queries that already await transfers. Both shrink to a tenth while few queries need transfers, and grow for a burst while the leader is short of CPU time.
