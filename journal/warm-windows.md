# Warm windows

## Problem

Every query waited for a window, and one thread planned all windows in turn. A query whose data the hubs held therefore waited at
least 3 ms alone, 0.1 to 1 s in a burst, and up to 700 ms more behind another window's search. At each version the leader also sent
its 2,048 most recent filters to a hub again, and hashed each filter's expressions four times for each query.

## Options

| Option | Verdict |
| --- | --- |
| Remember each fragment's last plan, and reuse it | Not built. It misses the new queries of a burst, which held columns can answer too, and it needs its own invalidation. |
| Test on the scheduler's thread, with a lock on the planner | Not built. A search holds the planner for up to 700 ms. |
| **A second `Planner` on its own thread, which plans only what has no missing bytes** | Chosen. It needs no second notion of what the hubs hold. It costs a second copy of the planner's memos, so each now gets half of the earlier limit. |

A query that needs a transfer ends its first attempt with a decision, like one that needs a key query, and is gathered again.

Filters are cached under the last changes of the reference columns that they read, as at the hub. A version costs one small
request, and a second one only for the filters whose columns have changed. Comparing a last change with the cached version, instead
of testing equality, would keep a selection with rows that a restored site 0 has lost.

## What went wrong on the way

| Fault | Change |
| --- | --- |
| The share of queries with a transfer was taken from the plans. Warm plans come first, so it fell to nothing, and a burst's cold queries were cut into a window every 100 ms. | It is taken from the warm planner's decisions. |
| While identical queries keep arriving, a cold window's query could always join a warm attempt, and be sent back. This was found by reasoning. | A cold window joins no attempt that the warm planner has not accepted. |
| A warm window whose attempts all moved on lost its reused queries from the report. | It is recorded without a plan. |
| Warm windows would always take free capacity first, or never. | The two kinds alternate. |

`WindowSchedulerTest` expected a query to be under 1 s old at a certain instant, which depended on the 3 ms by which the first version
had been delayed. It now requires the newest version.

## Result

[The dispatch](one-round-dispatch.md#result) has the test bed and the figures of both changes together. They were not timed apart.
By the order of events, this one removes the 3 ms of gathering from a lone query's 9 ms gain.

The planner's CPU time for a known burst of 2,000 at 640 sites did not change: 36 to 69 ms before, and 36 to 66 ms after. The guess
that the index of held columns would need a redesign was wrong once hubs reported columns by shard.

`planning_ms` includes the wait for new filters. A burst now has 10 to 20 warm windows, which wait at the same time, so the sum of their
`planning_ms` counts that wait several times: 4.7 to 5.2 s for a burst of new filters whose longest window took 0.5 to 0.8 s. The next
step is to evaluate new filters faster. One hub runs a DuckDB statement for each.

## Planning on the scheduler's thread

At 32 stores, some window was being planned for 0.4 to 0.7 s of a warm burst, against a target of 0.2 s. The guess above, new filters, was wrong by then: the first burst
of the workload has 38 distinct conjuncts, and the next four have one more between them. The planner took about 0.1 CPU-seconds a burst, which is the roofline of this measure.
The rest was two thread switches for each window, on cores that were compiling the burst's SQL, and the wait of the plan behind the scheduler's other events.

A warm window of up to 128 attempts is now planned where it closes. The planner's thread remains for larger ones, for the first after new statistics, columns or retained
aggregates, and after a plan that took over 20 ms. Planning all windows there was not built, since rebuilding the indexes for 3,000 sites would delay the heartbeats.

One coordinator, one hub, five small sites and the client shared two cores. Each build served the same queries after the same warm-up, with a burst spread over 3 s. Single runs, unchecked:

| | 620cb639 | ac993e1c |
| --- | --- | --- |
| Time during which some window is planned, in the second to fifth bursts, s | 2.0, 1.2, 1.2, 1.15 | 0.49, 0.25, 0.35, 0.14 |
| The same for 600 lone queries, s | 0.19, 0.20 | 0.12, 0.09 |
| Median wait in those bursts, s | 0.24, 0.07, 0.05, 0.08 | 0.27, 0.04, 0.13, 0.03 |

So the measure fell four to eight times, and the waits show no change. It costs no memory. Neither 32 stores nor `bench-leader` was run again.
On a leader that is short of CPU time, the measure stays high: in a checked `bench-shard` run with two hubs, three small stores and bursts at their full rate on the same two cores, it was 1.8 and 2.4 s.
There was no run of the earlier build beside it. A leader's first burst is half JIT compilation, which this does not touch.
