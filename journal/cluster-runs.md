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
- *`none` costs many copies an hour.* On the held-out workload it costs 1.9, so converging leaves only 1.5x in the first hour.

Listing retained slices and writing manifests were about 14% of a hub's samples in a cold burst. Over hours 2 to 8, the busiest of
4 hubs used 25% more CPU time than the median. Neither was changed.

## Runs that gave no result

- **640 sites, a9b8e0c.** All 664 nodes became healthy, and the replay answered 182 queries in its first 5 s. The machines were
  then left unattended until their budget ran out, and the report was lost with them. Starting them took 7 minutes, and copying the build another 7.
- **The third alternating run of 6c81bad, and the cold burst of the peers' queries.** A store's machine was lost.
- **Drift with 8 stores on one 8-core machine.** It was overloaded: `full` moved 264 MB with half of its answers stale, and `none` was stopped.
