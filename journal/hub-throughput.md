# Throughput of a hub

The cells have since left DuckDB, with their statements and checkpoints: see [columnar-engine.md](columnar-engine.md).

## Problem

On 8 stores of 11 million lines, a cold burst of 2,000 queries cost the two hubs 207 s of CPU, and its repetition 61 s,
or 30 ms a query. `perf` showed no hot spot in the repetition: 25% in the kernel, mostly page faults, and 20% in libc,
half of that in mutexes. The hubs ran 5,700 statements, most over a few hundred rows.

All runs are on 10 to 12 cores of a 32-core machine whose load average was 140 to 290, so the waits say little and CPU
time is the measure. It is inflated too: a codec loop varied by 30% between runs. The command is
`bin/carpool replay --workload cold-burst --sample 0`, repeated on one cluster while the sites commit.

## Roofline

DuckDB on one thread, 2.8 million sales lines, a count and three sums:

| Grouping | ns a row |
| --- | --- |
| None; by date | 4; 6 |
| By product | 18 |
| By department, after an inner join with 40,000 products | 27 |
| By date, department and category, after an inner join | 31 to 45 |
| The same after an outer join | 78 |
| By date and an integer code of (department, category), after an inner join | 19 |

A Java pass over coded columns should come near the 6 ns of the date grouping, so about four times faster on large scans.
It was not built: in a repeated burst the hub's time is the number of statements times their fixed cost, and in a first
one it is also decoding and the JIT compiler.

## Changes

| Change | Stores | First burst, hub CPU | Repetition, hub CPU |
| --- | --- | --- | --- |
| Before: 8 DuckDB threads | 8 | 207 s | 61 s |
| One thread for each statement, by itself | 8 | 159 s | 46 s |
| Before | 2 | 158 s | 48 s, then 51 s |
| One thread, and the residual cache | 2 | 111 s | 31 s, then 22 s |
| The same, with the faster decoder and checkpoints on growth | 2 | 116 s | 28 s, then 24 s |

**One thread for each statement.** DuckDB sizes operator state by its thread count, and the caller polls under a mutex
while other threads run its tasks. The count is global to an instance, so the instance with the cells now has one. The
hub finds its parallelism in Java: a large scan is divided by site among idle workers, a large transfer is decoded on all
cores, and a large residual runs in a second instance on copies of its reference tables. The cost: a fragment with a MIN,
a MAX or a distinct count, and a scan of one site, use one core.

**The residual cache** is keyed by the SQL, a digest of the cells and the reference tables' last changes. In the second
repetition, 749 of about 1,950 residuals ran. Each hub has its own cache and the planner's choice of the merge hub
ignores it, so more hubs need more repetitions.

**Checkpoints.** One ran every minute, and rewrote the last row group of each of 1,100 tables. It took up to 6.7 s, and
the patches that reads wait for queued behind it. One now runs after 256 MiB of growth, and DuckDB's automatic
checkpoints are off. It still stalls writers when it runs: three ran while a hub warmed up for five minutes, and took 1.8 to 2.4 s each.

## Waits

Two stores, two hubs. The targets are for an idle machine, where none of this was measured.

| Load | Load average | p99 | Target |
| --- | --- | --- | --- |
| Cold burst, before | 264 | 62 s | 30 s |
| Cold burst, after | 149; 220 | 32 s; 55 s | 30 s |
| Second repetition, before | 266 | 10.4 s | 5 s |
| Second repetition, after | 139; 196 | 4.0 s; 5.9 s | 5 s |
| Warm roll-ups of the mixed workload at `--speed 10` | 394 | 3.5 s | 1 s |

The last run cost 22 ms of hub CPU, 7 ms at the coordinator and 6 ms at the sites for each query. At that rate 250,000
queries an hour need 1.6 hub cores for these two stores.

## Wrong guesses

- That large roll-ups dominate. With few sites on a hub they do not; at 80 sites a hub this is not measured.
- That each site's copy of a reference column was encoded separately. It is cached already.

## Not done

- A patch costs an INSERT and a count for each definition and version: 1,400 of the 2,600 statements of a repetition.
- Fragments with MIN, MAX or a distinct count are still rescanned when their dates change. They took 1% of the statement
  time.
