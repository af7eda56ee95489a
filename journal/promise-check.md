# Independent check of the promises

The fault scenarios in `bench/faults` kill processes on one machine, so they cannot lose unsynchronized writes, and they
share their author's assumptions. This check took the promises from the brief and the docs, and tested them from outside
with a separate client and oracle, on machines that lose power.

## Method

- 3 coordinators, 3 hubs, site 0 and 4 stores, each on its own virtual machine, with default settings and unshaped links.
  A power loss drops every write that was not synchronized. The client has its own machine, and its clock is never changed.
- The data is small: 700 sales a store, an append-only event table, and two reference tables that change every second.
- The load is 10 queries a second, a burst of 120 every 11 s, and about 38 transactions a second. Eleven query shapes
  cover sums, counts, MIN and MAX under deletes, distinct counts, reference joins and subqueries.
- A shipment commits at one store, and its delivery at another with `min_version`. Some queries then ask for that version.
- The client records every exchange and retries with the same key. At the end it reads every id again at a random
  coordinator, and resubmits a fifth of the keys.
- The oracle is SQLite, fed with the acknowledged commits in version order. On an altered record, the checker caught a
  dropped commit, a changed answer and a falsified age.

The full sequence takes 8 minutes: power loss of each coordinator, a hub, a store, site 0, and then of all nodes (three
steps, one for each role); two-way and one-way partitions of the coordinators; a hub cut off from everything, and from the other
hubs only; pauses of each coordinator and a hub; an empty and an old coordinator disk; an empty hub disk; a store that
starts empty and is then restored; a store cut off for 78 s; and clock jumps of -180 to +300 s on every role.

| Run | Commit | Faults | Transactions | Queries acknowledged, and exact | Stale |
| --- | --- | --- | --- | --- | --- |
| 1 | d7e0307 | The full sequence | 17,422 | 10,083 | 380 |
| 2 | eb2a276 | Partitions between hubs, each coordinator cut off from the hubs, power loss of all sites, site 0 cut off for 72 s | 7,475 | 4,347 | 193 |
| 3 | 8f94134 | The full sequence, and each coordinator cut off from the hubs | 18,910 | 10,837 | 381 |
| 4 | 310164c with the suspended candidacy described below | Each coordinator cut off from the hubs, power loss of all nodes, an empty coordinator disk | 2,697 | 1,858 | 0 |

The full sequence did not run again after the two changes to the query log that followed run 3.

## Promises

| Promise | Observed |
| --- | --- |
| An answer is exact at its version | Held for all 27,125 answers. |
| No acknowledged query is lost | Held. None failed either. |
| No acknowledged transaction is lost or applied twice | Held. Each transaction appends an event that later answers count, and a repeated key returned the same version. |
| One id for a key, and one answer for an id | Held, also after power loss and wiped disks. |
| `min_version` orders writes and reads | Held, also during clock jumps. No answer had a delivery without its shipment. |
| An old snapshot says so | Held. Every answer past 60 s was marked and named the site that was cut off. |
| An empty store serves nothing | Held. It refused writes with 503, and logged how to recover. |
| The ledger's lists add up | Held in all 422 samples. |
| The ledger keeps its totals | **Failed** in run 1. Held from run 2. |
| Service resumes within 3 s of a leader's failure | The longest gap between answers was 2.9 s after a power loss, pause or partition from the other coordinators. Single queries waited up to 3.8 s, including the client's timeouts. **Missed** when the leader loses only the hubs: 5.8 s. |
| A hub's failure adds at most 5 s | **Failed** in run 1 for a partition between hubs. From run 2 the longest wait was 3.3 s. |

After power loss of all nodes, answers stopped for 17 to 21 s, of which 2 to 4 s passed before the restart. While a store
was cut off, queries with a `min_version` waited for it, up to 78 s. The others waited at most 5.2 s in run 3.

## Defects

1. **A power loss erased a site's ledger**: 57,406 bytes became 0, because appends were never synchronized. They are now.
   No automated test covers this, since killing a process keeps the page cache.
2. **A partition between hubs stopped most queries until it healed** (waits of up to 11.8 s for 10 s). The leader reached
   every hub, so it retried the same plan. Heartbeats now list unreachable peers, and the leader uses a fully connected subset.
3. **A leader that lost only the hubs stopped all answers until the partition healed** (11.1 s for 10 s). It now steps
   down if another coordinator reaches a hub. The first fix passed its test and gained nothing (10.9 s): the node stepped
   down four times and won each election. The guess that Ratis delays a former leader's candidacy was wrong for a
   requested step-down. Dropping its vote requests for 5 s gives 5.8 s: about 2.5 s to detect the silence, 1 s of checks,
   and then the election and the new plan.

## A difference that is not a defect

With one store's clock 180 s ahead, 8 answers in run 1 and 32 in run 3 omitted a commit older than their `staleness_ms`, at
a site that the query does not read. The age covers only the sites that a query reads, and the docs now say so. The
checker reports the two cases separately, and found none at a site that was read.

## Not tested

Overload and 429, cancellation and timeouts, the PostgreSQL protocol and source, results of several pages, large
transfers, slow or lossy links, full disks, a store with an old disk, membership changes, five coordinators, and the
ledger against an outside count of bytes. Each timing comes from one or two runs.
