# Runs on separate machines with column segments

[docs/performance.md](../docs/performance.md) has the main figures. This page has what the runs changed, and what failed.

## Three faults that the 64-site run showed

| Evidence at 065f02a | Cause | Change | Gain by itself |
| --- | --- | --- | --- |
| The hubs received 192 MB of background columns in the minute of the second burst. | A burst's savings fund columns at once. | No background transfer starts in a burst's first minute. | Cold burst: median 14.2 to 12.7 s, p99 unchanged at 45 s. Not measured on a second burst. |
| A hub was excluded as slow 10 s into that burst, without any fault. | Inferred: saturated cores and a full garbage collection, as seen in a later burst (0.5 s). | A heartbeat does not count while the hub uses over half of its cores. | Not measured |
| At speed 4, three queries waited 112 to 140 s. | Inferred from the code: they awaited background transfers, which get a tenth of a busy site. | A query takes its aggregate unless that is larger than the columns. | Not measured |

## Wrong guesses

- *Columns that replace aggregates make the cold burst slow.* Without any replacement, the median was 10.0 s and the p99 42 s.
  The largest store still took 55 CPU-seconds, and a hub 230 to 310, with 30% of its Java samples in decoding. Replacement stays.
- *Pre-aggregates built on demand explain the repeated burst that took 30 s.* The largest store built none. The cause is unknown;
  that store used 34 CPU-seconds, and under 9 in the next run.
- *`none` costs many copies an hour.* On the extended workload, then held out, it costs 1.9, so converging leaves only 1.5x in the first hour.

Listing retained slices and writing manifests were about 14% of a hub's samples in a cold burst. Over hours 2 to 8, the busiest of
4 hubs used 25% more CPU time than the median. Neither was changed.

## Runs that gave no result

- **640 sites, a9b8e0c.** All 664 nodes became healthy, and the replay answered 182 queries in its first 5 s. The machines were
  then left unattended until their budget ran out, and the report was lost with them. Starting them took 7 minutes, and copying the build another 7.
- **The third alternating run of 6c81bad, and the cold burst of the peers' queries.** A store's machine was lost.
- **Drift with 8 stores on one 8-core machine.** It was overloaded: `full` moved 264 MB with half of its answers stale, and `none` was stopped.

## The published figures for 64 sites

They predate the present copy policy and the materialized aggregates.

60 stores and 4 warehouses, each on a one-core machine, with 3 hubs of 8 cores and 3 coordinators of 4. The links are in eight
classes, from 20 Mbit/s, 80 ms and 0.5% loss to 200 Mbit/s, 10 ms and no loss; nodes ask for BBR. Carpool's answers in this
section were not compared with the oracle.

| `replay --seed 31`, commit 065f02a | Median | p99 | Target for the p99 | Bottleneck |
| --- | --- | --- | --- | --- |
| Cold burst | 14 s | **45 s** | 20 s | The largest store needs 55 CPU-seconds; its roofline is 2.4. |
| Second burst | 3.5 s | **27 s** | 3 s | The hubs still lack columns, and one was wrongly excluded as slow. |
| Fourth burst | 3.2 s | **15 s** | 3 s | The sampled hub's cores were all busy for 14 s. |
| From the second minute to the second burst | 0.1 s | **1.7 s** | 1 s | Probably first scans at the sites |

The snapshot age had a p99 of **33 s** in the first 930 s, against 20. While a store was offline for 120 s late in the first
hour, none of 1,573 queries waited for its return.

The next runs replay `--workload cold-burst --templates all --seed 78` with empty hubs, alternating between the two commits.

| Commit | Median, s | p99, s | MB |
| --- | --- | --- | --- |
| 7fbbda2 | 53, 54, 53 | Over 150: 116, 171 and 214 queries timed out | 267, 274, 329 |
| 6c81bad | 12.9, 12.7 | **40, 32** | 209, 197 |
| 6c81bad, the same burst again at once | 9.7, 4.4 | **30, 9.9** | 13, 19 |

The [peers](../docs/baselines.md#peer) run 1,506 queries of a burst (`--peer-queries --seed 77`), without commits or the final merge.

| System | Median | p99 | Queries a second |
| --- | --- | --- | --- |
| Carpool at 065f02a, with warm hubs that had not seen this burst | 3.4 s | 9.0 s | 79 |
| ClickHouse 18.16, an old version | 175 s | 332 s | 4.3 |
| postgres_fdw 15, only the first 32 queries | 9.2 s | 84 s | 0.38 |
