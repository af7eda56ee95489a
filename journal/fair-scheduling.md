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
