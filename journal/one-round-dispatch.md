# Dispatch in one round

It replaces the long polls and the whole plan at every hub of [execution-model.md](execution-model.md). Their last commit is the parent of c7e33719.

## Problem

A chain-wide query took three sequential round trips before its result was stored: open the window at all hubs, start the query at its
merge hub, and fetch the parts. The other hubs began to compute only in the third. A fourth call to each hub released the window.
Every hub decoded the whole plan.

## Decisions

The earlier design had rejected pushes for three reasons. Each needed an answer.

| Objection | Answer | Rejected |
| --- | --- | --- |
| A push can be lost. | The receiver requests what is overdue, each second. Partitions and failover need that request anyway. | Retries by the sender do not cover a receiver that restarts after its acknowledgement. |
| A push has no request from which to count an age. | All ages are offsets from the leader's dispatch, which precedes every hub's arrival. | |
| A push arrives without reserved memory. | The receiver tries to reserve it, and otherwise keeps only the announcement and pulls later. | The evictable cache would compute every small part twice while scans fill the pool. |

A later leader needs the opposite bound: an instant on the merge hub's clock that is not after the dispatch. The acknowledged opening used
to be that instant. Heartbeat replies now carry the hub's clock, and the leader echoes it. A reading in the replies of the dispatch itself
would have left a cluster's first burst without a takeover.

Fragments that go to the same hubs are encoded together, once. Both ends cache each definition's encoding, in at most 1/64 of the heap.
Sending only digests of definitions would save the remaining bytes, but needs a second round after each miss.

## What failed

**The poison query detector accused innocent queries.** It had relied on the opening without saying so: a query counted as running at a
hub only after that hub had replied. Now one could be sent to a hub that had just ended, and be blamed for it. Three simulations failed.
Waiting only for the new merge hub after a failure fixed one case and not the others. A query that has lost a hub now takes two rounds.

**The congested hub seemed fixed.** Its test, which is expected to fail, passed twice, because the model of the hubs computed a source's
parts and those of a takeover in no time. The model now delays both, and the issue stays open.

## Result

The test bed has the real scheduler and 20 real `HubExecutor`s in one JVM, over TLS with 1.5 ms added each way. Each hub has 32 sites, reports
all columns as held, and returns empty parts at once. The queries are compiled beforehand from `--workload cold-burst`. There is no query log.
It is not in the repository.

These are single runs on 4 cores of a machine at a load average of about 65, of commits 6b52e711 and c7e33719. The later one also has
[warm windows](warm-windows.md), residuals in Java and the new control plane, which account for some of the gain.

| | Before | After |
| --- | --- | --- |
| Lone query, median of 300, three sets, ms | 23.6, 24.0, 24.2 | 15.0, 14.1, 14.9 |
| Its p99, ms | 30, 34, 34 | 28, 23, 26 |
| Its calls, with 14 hubs on average | 42 | 29 |
| Its CPU time on the scheduler's thread, ms | 3.6 to 3.9 | 1.6 to 1.9 |
| Known burst of 2,000, the last four, median, s | 1.60, 1.18, 1.35, 1.14 | 0.79, 0.74, 0.62, 0.51 |
| Its CPU time on the scheduler's thread, ms | 211 to 252 | 138 to 163 |
| Its CPU time in all other threads, s | 3.4 to 4.5 | 2.5 to 2.9 |
| Its calls of the leader | 2,080 to 2,320 | 820 to 1,000 |
| Its calls between hubs, without result pages | 1,600 to 2,900 | 2,700 to 4,300 |

The roofline of a lone query is 7.5 ms of network: the request, a push, the result's copy and its acknowledgement, and the reply. A burst's waits
here are those of 21 nodes on 4 cores. It costs each hub about 0.13 CPU-seconds outside its store.

Pushes take more calls than the long polls did, since they linger for 10 ms instead of up to 30 ms.

## Sites of a warm read

A read from a retained aggregate started a virtual thread for each fragment and site. It now runs inline if the aggregate has one
partition and is current. That was not measured. A read still visits each site, to check its incarnation and version and to mark its
segments as used.
