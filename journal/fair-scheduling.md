# Fairness by cost

## Problem

Admission counted queries, and the queues of hubs and sites ignored users. One user's 10 heavy queries a second raised the median of another's new queries from 0.1 s to 53 s, and in one run that user got every refusal.

## Design

One class, `FairQueue`, orders compilations, the start of queries, a hub's workers and memory, and a site's scans and column transfers. The user with the least recent usage for its priority goes first. Usage is measured, since an estimate is worst for the queries that matter here.

- Tasks cannot be preempted, so a much lighter user starts on a further thread.
- Shared work takes the turn of its lightest user, and its cost is divided equally.
- Heartbeats carry the cost of running queries. A flood's queries rarely finish, so their profiles would come too late.
- Limits are stored with the submission, so a new leader applies the same ones.

It costs two readings of the CPU clock for each task, and a user's hash and priority in each request to a site.

## Runs

`flood.py`, one run each, with all nodes and clients on four cores of a busy machine. The first three rows had no pinned nodes. The first two had phases of 60 s, and the others 30 s. The other user was never refused.

| p99, s, without and with the flood | Dashboards | New queries |
| --- | --- | --- |
| Before, `adaptive` | 0.06, 0.87 | 0.13, 88 |
| With the fair queues, `adaptive` | 0.09, 0.45 | 0.13, 0.90 |
| `always`, while the flood's columns are copied | 0.11, 0.63 | 0.31, 22 |
| Without extra workers for a flood, `always`, columns copied before | 0.10, 0.50 | 0.18, 0.60 |
| The same, `never` | 0.26, 0.52 | 0.25, 0.98 |

The pool used to grow to four threads a core behind long tasks, and a flood filled those. That change was not measured apart from the pinning.

## What remains

- **The kernel does not know users.** Two hubs and six sites each ran their workers on the same three cores. That is the presumed cause of the remaining miss; a run with cores for each node would tell.
- **Lowering the flood's threads with `nice` was rejected.** A process cannot raise a priority again, and a thread inherits it, so a carrier of virtual threads that such a worker starts would stay slow for every user.
- **A column transfer keeps its first user's turn.** With `always`, a query waits for any transfer of its dates, whose decoding queues with the flood. By the source, that is the 22 s above. The transfer should take the turn of each user that joins it, as a site's scan does.
- **The flooding user gets nearly nothing.** At most one of its queries finished in each run, and the others timed out. It was not refused, since an overload takes up to 90 s to detect.

## The order within one user's burst

At 640 sites, roll-ups of a warm burst had a median of 3.6 s, and at 32 stores a cold burst's median was 80% of its p99. The roofline is the order by cost for each waiting query, the same at every node.

| Change | Evidence | Cost |
| --- | --- | --- |
| Plans and small residuals are a class of their own, which waits neither for scans nor for maintenance | In two hubs' profiles, plans and builds, or plans and moves, were 37% and 30% of that burst. All plans preceded every residual, and maintenance left the burst a quarter of the workers. | Up to twice as many threads as cores, briefly |
| A hub divides a task's size by its waiting queries | None; sites already did | None |
| A site's tasks of one version count as arriving together | Waits for reference columns spread their arrivals over 28 s, differently at each site | A heavy task can wait 60 s instead of 30 |
| A light pass takes 8 times its first task's work, and each task counts 3 ms | A pass of 87 tasks, estimated at 0.14 s, ran for 24 s on a fifth of a core, while scans with 98 waiting queries queued | More passes |
| Fragments of few sites, and those outside bursts, count up to 16 times | Store pages had a median of 14 s at 32 stores | An integer beside the user's hash on site links |

The gains of the first two rows were **not measured**. The last three ran together, once, with 4 stores and a warehouse on one core and unchecked answers. The first 20% of the merges ended after 13.5 s instead of 23.4, and 30% after 20 s instead of 32. The median **rose** from 47 s to 53, and the p99 from 93 s to 99. That setup suits the question badly: half of its queries ran again after 45 s, and each store has eight times the store pages that it has in a shard.

## Where the other user waits

A trace of the hubs' flood, with both hubs on three cores and all coordinators on a fourth:

- Evaluating that user's fragment took 27 ms at the 90th percentile, against 10 without the flood. The workers' queue is not the limit.
- Storing its result took up to 1.2 s. The reply to the second copy shares the bulk priority with the flood's partial results. Bulk messages of up to 8 KiB now overtake on the backbone. A second run without that change had only 0.2 s, so the disk, which other work shared, may have been the cause.
- The hubs' garbage collections took 80 to 340 ms during the flood's first 10 s. A lower pause goal was not tried, since it would cost a burst throughput.
- Queries that needed no hub at all took up to 0.7 s in those seconds. Three coordinators on one core are the limit there, presumably while they compile the flood's code.

## The order of a user's tasks

A few queries take most of a burst's CPU time, and the others should not wait for them. `FairQueue` picks the user [by recent cost](../docs/overload.md#cost). `WorkerPool` orders that user's
tasks by their arrival plus a delay that grows with their estimated size for each waiting query. `CostHistory` replaces a fragment's estimate by the CPU time of earlier ones that differ only in their literals. Tasks outside [bursts](../docs/overload.md#bursts), and a burst's plans and small residuals, start on further threads instead of waiting for its scans or for maintenance.
