# One benchmark for a shard

## Problem

The comparison with a central DuckDB took five commands and separate pinning, and skipped the check of the answers. Runs at 640
sites take 502 cores. Speed work needs a figure for each target from one machine, for any build.

## Decisions

The alternatives were rejected by reasoning, and not built.

| Choice | Alternative | Why |
| --- | --- | --- |
| Drive the nodes through a launcher's `cluster` commands | Call `LocalCluster` with another launcher | An earlier release must write its own configuration files. |
| Import on all cores, stop, and start each node under `taskset` | Pin the running nodes | A JVM sizes its thread pools at its start. The restart took 15 s for 6 or 7 nodes on 4 cores. |
| One writer for all steps | One replay for each step | A replay restarts the writer, so commits would pause between steps, and the same seed would repeat reference changes that then change nothing. |
| Shorten a period by cutting ordinary traffic at its real rate | `--speed` | Compressed time needs other settings, and raises the commit rate. |
| A burst runs without ordinary traffic, except in `high-load` | One continuous trace | Process CPU time cannot be divided among concurrent queries. The cost is that `between_*` omits the queries that would arrive during a burst. |
| A miss waits for the timeout | Percentiles of answers alone | Refusing the slowest queries must not improve a percentile. |
| The classes use a burst of their own | Split the new burst | The hub would already have answered it. |
| The period ends with its burst | It starts with it | Maintenance that is deferred until a burst is then counted. |
| One DuckDB instance with `threads=1`, and a caller on each core | A process on each core | The callers share one buffer pool, and a caller's thread CPU time is its query's. |

The last choice was checked with 600 queries on 3 stores of 430 days and 1,000 lines, in one run. One caller had a p99 of 3.29 s, and four had
0.84 s. Both took 3.17 s of thread CPU time. The process took 3.95 and 3.71 s, which includes a warm-up of a tenth of the queries.

## A wrong guess

The data first ended yesterday, so that `current_date` would select live sales. That invalidated the cache every day. The workload
shifts its clock expressions to the data's dates instead.

## Limits

- `one-store` uses HTTP, with two requests and a history entry for each query, so that its answers are checked. The earlier figure of
  1,163 a second used the PostgreSQL protocol. The client took 0.9 ms of CPU time for each query with only the C1 compiler, which would limit its four
  cores to about 4,400 a second. Each step prints the client's CPU time.
- A class of 12 or 23 queries takes about a second, in which the hub's maintenance is counted too. Its ratio is noisy.
- Work that a hub does before or after a burst is in the period's CPU time, and not in the burst's.
- Analysts' sessions and viewers start with the trace, so the first gap has fewer queries: 331 in 120 s, against about 525 later.
